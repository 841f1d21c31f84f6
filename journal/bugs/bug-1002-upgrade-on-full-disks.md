# K1002: After an upgrade on a full disk, each restart takes the directory's vote

Status: fixed
Severity: other

**Found by** the [check with an operator](../operator-check.md), before any release had it.

**Symptom.** Two hosts of 0.6.0 without a free block were upgraded, and restarted once more. Both then needed `coflow recover`, which quarantines their flows.

**Cause.** The first start could not create `directory_id`, but the log's reserve let the witness sets record the id. The next start found no file, and chose another.

**Fix.** If a new id cannot be written, the file becomes a hole of 512 bytes, which needs no block, and the id is a hash of its inode and the directory's.
A copy has other inodes, and so another id. The ordinary file replaces it once there is space.

**Cost.** Until then the file has no log position, so a backup that is copied back in place is not detected. That was already so for a full disk.
A file system without a free inode, or without birth times and file handles, behaves as before.

**Tests.** `DirectoryIdTest.IdWithoutAFreeBlockSurvivesRestartsButNoCopy`. The script `history/upgrade_on_full_disks_loses_votes` fails without the fix.

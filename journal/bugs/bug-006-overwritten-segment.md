# K6: An overwritten segment and a damaged last commit went unnoticed

Status: fixed

**Found by** the project, as limits in [data-directory.md](../data-directory.md) and the disk format.

**Symptom** Syncs succeeded after an older segment was overwritten, although the next start would refuse the
log. After a power loss, a damaged last commit was discarded without a report.

**Cause** The monitor compared only inodes and sizes. The marker that proves a commit was never synced.

**Fix** A sealed segment whose modification time changes is scanned before the next sync counts. The check of
the disk syncs an idle log's marker, after which damage refuses the start. Within the 2 s before that, recovery cannot tell
damage from a torn write, and reports that it has discarded a commit. It recognizes the frame by its salt or by its
header's checksum, so either may be damaged. The host then catches up like one with an old disk.

**What cannot be detected** Damage that leaves no trace of the frame gives the bytes of a disk on which the write never
happened. A second sync before each acknowledgment would not change that, since the marker usually shares the frame's sector.

**Cost** One more sync when the log becomes idle.

**Tests** `test_nothing_is_acknowledged_into_a_damaged_directory` with `overwrite_oldest_segment`, and
`DiskFailureTest.Damaged*LastCommitIsNeverDiscardedSilently`.

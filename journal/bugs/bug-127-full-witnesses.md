# K127: Full witnesses block a restarted receiver

Status: fixed

**Found by** the independent, model-run test of the store
(`tests/reproductions/store/full_disks_block_release_after_restart.py`).

**Symptom** A restarted receiver cannot read or release while its copies fill its witnesses' disks.

**Cause** A witness ignores its owner while writes fail, and a release needs the catch-up.

**Fix** Flows no longer take the last free space. `SpaceMonitor` keeps a sixteenth of the stored bytes free, at most
256 MiB. Below that, the host refuses coflows and copies as on a full disk, but still writes votes and facts. If another
process takes that space too, a restarted owner still needs two witnesses that can write.

**Cost** Up to 6% of the disk, and a `statvfs` each second.

**Tests** `FullWitnessTest`.

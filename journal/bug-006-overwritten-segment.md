# K6: An overwritten segment and a damaged last commit went unnoticed

Status: partly fixed

**Found by** the project, as limits in [data-directory.md](data-directory.md) and the disk format.

**Symptom** Syncs succeeded after an older segment was overwritten, although the next start would refuse the
log. After a power loss, a damaged last commit was discarded without a report.

**Cause** The monitor compared only inodes and sizes. The marker that proves a commit was never synced.

**Fix** A sealed segment whose modification time changes is scanned before the next sync counts. The check of
the disk syncs an idle log's marker, and recovery warns when it discards a frame whose header is intact. A
commit that is damaged, and followed by a power loss within about 2 s, still passes as torn. Closing that
window needs a second sync before each acknowledgment.

**Cost** One more sync when the log becomes idle.

**Tests** `test_nothing_is_acknowledged_into_a_damaged_directory` with `overwrite_oldest_segment`, and
`DiskFailureTest.DamagedLastCommitIsNeverDiscardedSilently`.

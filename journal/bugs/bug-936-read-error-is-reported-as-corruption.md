# K936: A read error at a start is reported as a corrupt log

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the store's fixes.

**Symptom.** O17. After one `EIO`, the operator is told to move an intact data directory aside.

**Cause.** A failed read of a segment's header was taken for a short file.

**Fix.** It counts as corruption only if the file is shorter than the header. Otherwise the start fails with the read error.

**Cost.** None.

**Tests.** `DiskFailureTest.UnreadableSegmentHeaderIsNotCalledCorrupt` fails without the fix. Script:
`store/read_error_is_reported_as_corruption`.

# K240: A start without log segments deleted every blob

Status: fixed
Severity: lost data

**Found by** a review of the causes of lost data in 0.5.0.

**Symptom** After `rm log-*`, the daemon started and removed all large flows.

**Cause** Recovery created a new log, in which no blob had a record.

**Fix** Blobs without any segment are corruption: the daemon does not start, and modifies nothing. Deleting
only the newest segments still looks like the restore of an older backup.

**Cost** None.

**Tests** `DiskFailureTest.BlobsWithoutALogAreKeptAndRefuseTheStart`.

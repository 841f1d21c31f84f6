# K130: Failing blob syncs were never reported

Status: fixed

**Found by** the independent, model-run test of the store
(`tests/reproductions/store/failed_blob_syncs_are_not_reported.py`).

**Symptom** On an exhausted thin pool, a flow was sent again without bound, and the daemon called itself
healthy.

**Cause** A failed sync marked the blob as lost, and left no error in the store.

**Fix** The error stays, and blob writes wait, until a test file has been synced. The delay before that test
doubles from 0.5 to 8 s. Two failures in a row are a [failed disk](bug-030-failed-holder-disk.md), unless the
test finds it full.

**Cost** One failed sync pauses all blobs for 0.5 s.

**Tests** `DiskFailureTest.FailedBlobSyncIsReportedAndDelaysTheNextAttempt`.

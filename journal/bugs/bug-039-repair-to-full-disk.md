# K39: a rebuild never ends if the new holder's disk fills

Status: fixed

**Found by** the independent, model-run test of the store, and that of retention.

**Symptom.** Flows kept one copy, and the partial blobs kept the disk full.

**Cause.** A repeated offer renewed its transfer before the check for a write error, and no transfer had a timeout.

**Fix.** A host with a write error refuses a copy in mid-transfer too, and drops what it has of it. The timeout of K40
covers a host that cannot say so.

**Cost.** The bytes that were transferred are sent again to another host.

**Tests.** `RebuildTest.AnotherHostTakesTheCopyIfADiskFillsDuringTheTransfer`,
`tests/reproductions/store/repair_waits_for_full_disk.py`, `tests/reproductions/retention/repair_to_full_disk.py`.

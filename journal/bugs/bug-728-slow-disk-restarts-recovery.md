# K728: A receiver with a new, slow disk restarts the recovery of a large flow again and again

Status: fixed
Severity: other

**Found by** the independent, model-run test of the store.

**Symptom.** A receiver's new disk writes 2 MB/s, and the holder sends a flow of 70 MB about five times in 100 s (S4).

**Cause.** A sync of 28 MiB took longer than the store's write timeout. A `Read` also gave up while the disk wrote
buffered bytes.

**Fix.** A receiver's own flows are synced every 4 MiB too, and each sync extends the wait of a `Read`.

**Cost.** More syncs during a recovery.

**Tests.** `SlowDiskRepairTest`. Script: `store/slow_disk_restarts_recovery`.

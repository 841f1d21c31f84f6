# K728: A receiver with a new, slow disk restarts the recovery of a large flow again and again

Status: open
Severity: other

**Found by** the independent, model-run test of the store.

**Symptom.** S4, O4. A receiver's new disk writes 2 MB/s. Release 0.5.0 returns a flow of 70 MB to it once, in under 40
s. Now the holder sends it about five times in 100 s, and 3 of 4 runs had not recovered it by then. The flow survived
the later loss of the sender's disk.

**Cause.** The fix of K564 uses small writes only if `!is_own` in `CopyReceiver::HandleOffer`. A sync of 28 MiB takes
longer than the store's write timeout of 10 s, so the log shows a failed disk every 21 s. Each failure seems to end the
transfer, and a new sink starts at offset 0; that step was not traced.

**Tests.** `store/slow_disk_restarts_recovery`.

# K525: While every host refuses a repair, idle daemons grow by 1 MB of memory and 0.5 MB of log a second

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Four hosts are at 90% of `storage_quota_bytes`, and one is killed. In 40 s each of the others grows by 38
MB of memory and 21 MB of log (R3, R6).

**Cause.** Each refusal made the receiver name another holder, and write that part of the manifest again.

**Fix.** After a refusal, a holder is recorded only once it has stored the copy. If the receiver loses its disk in
between, its search finds that copy.

The receiver could still choose the dead host whenever no retransmission was waiting for it, and then wrote those parts again every 6 s. It now also avoids a host that its
witness link has lost.

**Cost.** None.

**Tests.** `LowSpaceTest.RefusedRepairsWriteNoFactsAndEndOnceAHostHasSpace`. Script:
`history/refused_repairs_grow_logs`.

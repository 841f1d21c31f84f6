# K938: A hung read blocks the repair of its blob if there is no space for a second file

Status: fixed
Severity: other

**Found by** the independent, model-run test of the store's fixes. The fixes of K923 and K980 caused it.

**Symptom.** S4, S5. The flow stays `unavailable` although its second copy is intact.

**Cause.** The repair in place waited for a verdict, which a stalled read never gives.

**Fix.** It no longer waits for a read that has stalled for 10 s. Such a read still is no proof of a loss.

**Cost.** If the second copy is damaged too, that repair overwrites bytes that may have become readable again.

**Tests.** `store/hung_read_blocks_repair_without_space` fails without the fix. There is no deterministic test, because a simulated host
completes each read at once.

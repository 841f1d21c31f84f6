# K938: A hung read blocks the repair of its blob if there is no space for a second file

Status: partly fixed
Severity: other

Remaining: Without space for a second file, a flow stays unavailable for as long as every read of its blob hangs

**Found by** the independent, model-run test of the store's fixes. The fixes of K923 and K980 caused it.

**Symptom.** S4, S5. The flow stays `unavailable` although its second copy is intact.

**Cause.** The repair in place waited for a verdict, which a stalled read never gives.

**Fix.** While such a repair waits, a second read verifies the blob beside the stalled one.

**What failed.** The first fix overwrote the blob after a stall of 10 s. That lost data, since the blob can be intact and the copy damaged (K775).

**Cost.** The second read counts among the four stalled ones with which a disk has failed. If it hangs too, the repair waits until a read returns or fails, or space is freed.

**Tests.** `InPlaceRepairTest.OneHungReadDoesNotBlockTheFlow`. `store/hung_read_blocks_repair_without_space` fails without the fix.
`store/hung_blob_blocks_repair_without_space` is expected to fail.

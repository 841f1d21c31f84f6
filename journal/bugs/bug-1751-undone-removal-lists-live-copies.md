# K1751: After a removal is undone, live copies stay listed as orphans

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the operator's procedures.

**Symptom.** The operator pruned them, no gauge rose, and the receiver's disk loss gave `data_loss`.

**Cause.** A reload applied only new removals, and a prune told nobody.

**Fix.** The end of a removal hides its orphans at once, and starts [the review of copies](../orphan-review.md). Erasing an orphan of a removed receiver leaves a CopyLoss that is sent once it is listed again.

**Tests.** `OrphanTest.EndOfARemovalRevertsEveryOrphanAtOnce`, `OrphanTest.ReceiverReplacesACopyThatWasPrunedDuringItsRemoval`. Script: `operations/undone_removal_lists_live_copies`.

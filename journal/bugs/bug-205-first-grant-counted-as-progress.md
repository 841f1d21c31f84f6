# K205: Each new copy to a stalled host restarted the timeout of its rebuild

Status: fixed
Severity: lost data

**Found by** `RebuildTest.AnotherHostTakesTheCopyIfATransferMakesNoProgress`, after an unrelated change of the timing.

**Symptom.** A host granted copies, but no bytes reached it. After `host_loss_timeout`, 8 of 600 flows still had one copy,
and the next disk loss lost them.

**Cause.** The first grant of a copy counted as progress. So each batch of copies waited for a whole timeout of its own.

**Fix.** Only a later grant of new bytes, or a stored copy, is progress.

**Cost.** None.

**Tests.** That test.

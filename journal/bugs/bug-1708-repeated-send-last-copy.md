# K1708: The copy of a repeated `Send` is erased although it is the last

Status: partly fixed
Severity: lost data

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Every host returns with an empty disk. A repeated `Send` writes a copy and fails with `outcome_unknown`, and the copy is erased.

**Cause.** The copy got the current generation, although its coflow was older than every directory.

**Fix.** In a directory's first incarnation, the copy of a `Send` needs a confirmation if the first incarnation of the lead that this host has seen did not create the spec. The holder
first hears the lead again, since that may just have restarted. [One case remains](../undetectable-rollbacks.md#a-repeated-send).

**Tests.** `OrphanTest.EmptyDiskKeepsTheCopyOfACoflowFromBeforeItsFirstContactWithTheLead`. Script: `history/last_copy_of_repeated_send_is_erased`.

# K929: A restored copy for a receiver that was drained and removed blocks a drain

Status: fixed
Severity: other

**Found by** the independent, model-run test of operations as a lead, and then shown on daemons.

**Symptom.** O1. A receiver is drained and removed without a declaration. A backup of a holder brings back a copy of a released flow. If
fewer than two other hosts remain, the drain of that holder never ends.

**Cause.** Only the receiver could call the copy obsolete, so the holder had to leave it on two other hosts.

**Fix.** In so small a cluster, each host is a witness of the absent receiver. Its drain needs no copies for one whose replica a deputy has
filled, and shows no unreleased flow.

**Cost.** None. An omission still erases nothing, so the copy takes space until the receiver is declared.

**Tests.** `QuorumTest.RestoredCopyForAnOmittedReceiverIsRequiredOnlyIfUnreleased` fails without the fix. Script:
`operations/restored_copy_blocks_drain`.

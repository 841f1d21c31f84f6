# K804: A holder's drain waits for a running coflow whose receiver has lost its disk

Status: fixed
Severity: other

**Found by** a model's reading of the handover, and reproduced in the simulator.

**Symptom.** O1. A host holds the copy of a flow that it no longer sends, and the receiver has forgotten that flow with its disk. The
drain lasts until the coflow ends, which can take a day.

**Cause.** The receiver let a holder erase a copy that its manifest did not list only once the coflow had an outcome.

**Fix.** It also does so while the coflow runs, once its witnesses have confirmed that no other daemon has replaced it. It first discards
that holder's confirmation, so a transfer of the flow that is under way needs a new copy.

**Cost.** None.

**Tests.** `QuorumTest.DrainDoesNotWaitForACopyThatTheReceiverOfARunningCoflowHasForgotten` fails without the fix. It has no script.

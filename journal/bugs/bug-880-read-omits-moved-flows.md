# K880: After several old disks, a `Read` succeeds without the flows that were moved to its host

Status: fixed
Severity: wrong answer

**Found by** seed 72020032 of the simulator's `many-disks` campaign, and a search for the same mistake elsewhere.

**Symptom.** B1, beyond the fault model. A coflow completes after a `MoveReceiver`. The new receiver and its witnesses then return to disks
from before the move. Its `Read` reported `complete` with no flow if the lead had lost the move too, and with only its original flows if it
was a receiver before.

**Cause.** A lead that adopts a success from a receiver (K2) learns which hosts were moved, but not their targets. It told every host
outside its old list that it receives nothing. And a lead that knew the move sent no flow count with a success, so a receiver took the
success for that of its sealed, shorter list.

**Fix.** A lead that lacks a move of its success sends no count of 0, so that `Read` fails with `outcome_unknown`. A lead commits the flow
count of each target with the success, and sends it. The target records the count, and a `Read` of a shorter manifest fails with
`data_loss`. Its flows stay readable by id.

The witnesses of a silent lead send the count too.

**Cost.** One number for each move in the lead's fact.

**Tests.** `RestoredLeadTest.NewReceiverIsNotToldThatItReceivesNothing` and
`RestoredLeadTest.NewReceiverDoesNotDeliverItsEarlierListAsComplete`. Both failed without the fix.

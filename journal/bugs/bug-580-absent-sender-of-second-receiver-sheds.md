# K580: With two receivers, flows that no job sent still got healthy coflows shed

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes of gathers, shedding, restarts and memory.

**Symptom.** R7, B14: on an idle cluster, 47 of 60 healthy coflows were shed while the others lacked two flows. With
one receiver none was, so the fix of K178 was incomplete.

**Cause.** A receiver that has all of its flows reports the `late_stage` `kSyncing`. The lead took that for a delay,
also if that receiver had reported its sync before the deadline.

**Fix.** The lead counts a stage only from a receiver that was not synced in time, as `explain` already did.

**Cost.** None.

**Tests.** `UnsentFlowTest.ShedsNothingIfAnotherReceiverHasAllOfItsFlows`. Script:
`gather/absent_sender_of_second_receiver_sheds`.

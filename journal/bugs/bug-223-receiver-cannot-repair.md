# K223: nobody repairs for a receiver that responds but cannot catch up

Status: fixed
Severity: lost data

**Found by** a model's review of the code, and confirmed in the simulator.

**Symptom.** Flows kept one copy for as long as their receiver waited for its witnesses, or had no space to fetch them.

**Cause.** The receiver repaired only after its catch-up, and its holders mirrored only while it was silent.

**Fix.** Once its catch-up is overdue, a receiver keeps second copies of all flows in its log, without writing a fact; a
search finds them. If it lacks a coflow meanwhile, or lacks flows and cannot write, its response to the heartbeat makes
the holders mirror. A receiver that has not caught up cannot tell that an old disk has only part of a coflow, and
requests no mirror for it.

**Cost.** Copies of released flows from an old disk can be made, and are erased after the catch-up.

**Tests.** `RebuildTest.FlowsAreRepairedWhileTheirReceiverCannotCatchUp`,
`RebuildTest.HolderMirrorsTheFlowsThatTheirReceiverCannotStore`.

# K224: one hung read stops the scrubber

Status: fixed
Severity: lost data

**Found by** a model's review of the code, and confirmed in the simulator.

**Symptom.** No further damage was found, and the unreadable copy still counted.

**Cause.** A tick started no check while another was running.

**Fix.** A check that makes no progress for 10 s is abandoned, and its current flow counts as unreadable. Four such
reads are reported as a failed disk.

**Cost.** Each hung read keeps a thread.

**Tests.** `StalledScrubTest.HungReadIsNoLossAndOtherFlowsAreStillChecked`. This fix caused K980 and K981.

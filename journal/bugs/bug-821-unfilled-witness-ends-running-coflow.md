# K821: One lost disk ends a running bulk coflow if another witness was never filled

Status: fixed
Severity: wrong answer

**Found by** reading the code, in a model-run test, and reproduced in the simulator.

**Symptom.** S13. In a cluster of four, a witness has been away without its disk for 40 s. Another loses its disk while the lead
restarts, and both return. The running coflow is `outcome_unknown`, although the lead and the third witness have every commit.

**Cause.** The fix of K2 took any two witnesses without a watermark for two disks that were lost since the last commit.

**Fix.** The fact of a running coflow names the witnesses that had no watermark, or had not responded for 10 s, when it was
written. Those do not count. The lead writes the fact again when they change.

The coflow still ends if both witnesses lose their disks after that fact, as when the lead is down during both losses. The disks
are then those of a run in which a success was lost.

**Cost.** A trailing field, and one write for each running bulk coflow when a witness is lost or filled.

**Tests.** `LostCommitTest.UnfilledWitnessAndOneLostDiskDoNotEndARunningCoflow`, which failed without the fix.

# K922: A returning lead waits for a receiver that released its `finish_late` flows, drained and left

Status: fixed
Severity: other

**Found by** a reading of the code in the independent, model-run test of stored coflows, and then shown on daemons.

**Symptom.** O1, S20. The coflow's other `Send`s and the lead's drain wait for `copy_retention`, and the coflow then fails.

**Cause.** Only the receiver itself reported its released holding to the lead (K824). Its drain cannot wait for that, because the lead may
never return.

**Fix.** The lead asks the deputy of each receiver that has left the cluster file. If the receiver's facts have the release, the deputy
responds as the receiver would: a sealed manifest counts as synced, and any other refuses the coflow. Unreleased flows can still be moved.

**Cost.** A trailing field in OutcomeCheck, and seven such frames for each absent receiver of a running `finish_late` coflow in each
`outcome_timeout`.

**Tests.** `DrainedReceiverTest.LateCoflowEndsWithoutAReceiverThatReleasedItAndLeft` fails without the fix, and
`.UnreleasedFlowsOfARemovedReceiverCanStillBeMoved` guards the reverse. Script: `history/lead_waits_for_drained_late_receiver`.

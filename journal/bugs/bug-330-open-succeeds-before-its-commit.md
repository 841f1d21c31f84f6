# K330: A lead could forget a bulk coflow whose `Open` had succeeded

Status: fixed

Severity: wrong answer

**Found by** reading the code, in the independent, model-run test of statuses, and reproduced in the simulator.

**Symptom**: After a crash or a disk loss of the lead, each `Send` got `outcome_unknown`. A partition from the witnesses
widened the window.

**Cause**: `Open` succeeded before its fact was committed.

**Fix**: It succeeds once the fact and the list are committed, and fails with `unavailable` after twice
`outcome_timeout` without progress.

**Cost**: A bulk `Open` takes one commit, and one more for each 5,000 flows. It fails while the lead lacks a quorum.
It took 2 ms for 10 flows, 0.14 s for 100,000 and 1.3 s for 1,000,000 (processes on one loaded machine, one run each).

**Tests**: `LeadRecoveryTest.OpenSucceedsOnlyOnceItSurvivesTheLossOfTheDisk`.

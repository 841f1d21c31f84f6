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

**Tests**: `LeadRecoveryTest.OpenSucceedsOnlyOnceItSurvivesTheLossOfTheDisk`.

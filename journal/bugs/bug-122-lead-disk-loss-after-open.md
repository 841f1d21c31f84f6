# K122: A bulk coflow never resumed after the loss of its lead's disk

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom**: The coflow stayed unopened and missed, unless the job used `OpenAsync`.

**Cause**: The list of flows was only in the lead's log, and the library repeats only unfinished requests.

**Fix**: The list is a set of facts, so the witnesses have it. They are written 64 at a time, and erased at the success
or with the coflow. A list in the log of an earlier release is converted at the recovery.

**Rejected**: A library that keeps finished `Open`s would hold each list for up to 24 h, and would not help after
`coflow open` has exited.

**Cost**: About 5 bytes for each flow on the lead and its three witnesses, in memory and on disk. `Open` waits for their
commit; see K330.

**Tests**: `LeadRecoveryTest.LongListSurvivesTheLossOfTheDiskAndIsErasedAfterTheSuccess`;
`tests/reproductions/status/lead_disk_loss_after_open.py`.
`tests/reproductions/history/open_not_repeated_after_lead_disk_loss.py`.
`tests/reproductions/retention/open_is_not_repeated.py`.

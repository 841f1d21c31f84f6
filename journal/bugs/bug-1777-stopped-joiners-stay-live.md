# K1777: Joiners that stop together stay live for seconds

Status: fixed
Severity: other

**Found by** the independent, model-run test of shards and the directory.

**Symptom.** Up to nine of 30 stopped joiners were live a second later.

**Cause.** The tombstone went only to four successors, which were exiting too.

**Fix.** Each host that gets a joiner's `ShutdownFrame` writes and pushes the tombstone, also for a record that arrives later.

**Tests.** `DirectoryTest.JoinersThatStopTogetherLeaveAtOnce`. Script: `operations/joiners_that_stop_together_stay_live`.

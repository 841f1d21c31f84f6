# K874: `explain` says that nothing came back for a reply that had partly arrived

Status: fixed
Severity: other

**Found by** `test_path_slower_than_link_mbps_is_named`, in 1 of 16 runs on saturated CPUs.

**Symptom.** A gather that missed on a slow path was explained as one whose host had not responded.

**Cause.** Probable for that run, and shown in the simulator: two unanswered retries made the shard silent. Retries are frequent
near the deadline, so a stall of 50 ms was enough.

**Fix.** A partial reply counts as silent only if the silence took an eighth of the time since its request.

**Cost.** None.

**Tests.** `ShardStageTest.OnlyALongSilenceIsBlamedForAPartialReply`, which failed without the fix.

# K1770: Moving a shard from eight replicas fails the queued calls

Status: fixed
Severity: other

**Found by** the independent, model-run test of shards and the directory.

**Symptom.** 40 of 48 gathers failed with `not_found`.

**Cause.** A call's list of eight replicas had no room for the shard's new host, even when all had failed.

**Fix.** Once no replica is left to try, a new one takes the index of one that has failed, up to eight times.

**Tests.** `ShardIdTest.QueuedCallsLeaveAFullListOfReplicasForANewOne`. Script: `operations/move_from_eight_replicas_fails_queued_calls`.

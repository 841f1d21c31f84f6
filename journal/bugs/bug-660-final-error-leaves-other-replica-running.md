# K660: After an error that allows no failover, the other replica's handler kept running

Status: fixed
Severity: other

**Found by** a model's reading of the code, and reproduced in the simulator.

**Symptom**: One call of a hedged shard returned `kInvalidArgument`. The other kept its worker until the deadline, although the gather had ended.

**Cause**: Only a reply cancelled the other calls of its shard, and the end of a gather cancels only shards without a result.

**Fix**: Every result cancels them.

**Tests**: `FinalErrorTest.CancelsTheCallOfTheOtherReplica`.

# K110: After a failover, a nested gather stayed a hedge

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** Its calls waited for a spare worker until the deadline.

**Cause.** `is_hedge` was copied from the parent call once.

**Fix.** The promotion of a running call reaches its nested gathers, which repeat their requests as ordinary ones.

**Cost.** One retry for each unanswered shard of such a gather.

**Tests.** `GatherRecoveryTest.NestedGatherIsPromotedWithItsParent`. Script: `gather/nested_gather_stays_hedge`.

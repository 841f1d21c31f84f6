# K1871: A gather sends all its shards to one replica

Status: fixed
Severity: failed queries

**Found by** the independent, model-run test of the manual's use cases.

**Symptom** Three hosts each serve 12 shards. One runs all 12 calls of a gather, which misses on an idle cluster.

**Cause** All shards shared one offset into their replica lists, which spreads them only if the lists are shifted.

**Fix** Each shard starts at the candidate that the gather's earlier shards use least. Its cost is K1952. `FailoverTest.CallsThatLeftAStalledReplicaReturnAfterItsRestart` now prefers one replica, which was implicit.

**Tests** `GatherTest.ShardsWithTheSameReplicasAreSpreadOverThem`, and `tests/reproductions/operations/gather_sends_all_shards_to_one_replica.py`.

# K97: The lead never asks again while over four shards have said that their handlers run

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** G5, G9, B9: the lead never asks again while over four shards have said that their handlers run. Each scenario has handlers of 2 s, a timeout of 15 s, and only default settings. - restart: the daemon of a host with 6 shards is killed and starts again at once. - partition: 6 hosts have one shard each, and the lead receives nothing for the 0.4 s in which the handlers end. - failover: 100 shards have the same two replicas, and the one that has their calls is killed. The control injects the same faults with 4 shards.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/running_shards_never_retried.py`, expected to fail.

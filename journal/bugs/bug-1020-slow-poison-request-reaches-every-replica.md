# K1020: A request that blocks its worker reaches every replica

Status: fixed
Severity: other

**Found by** an independent, model-run test on real daemons, before the release. The machine was heavily loaded.

**Symptom.** A shard has five replicas with one worker each, and other queries. One request runs for 2 s and then crashes its process. All five died, and 3 of 180 other gathers completed.
A request that only hung reached three to five replicas, against two in 0.6.0.

**Cause.** The request made its own host an outlier, and a late call on an outlier moved without a limit. It had reached every replica before the first crash was counted.

**Fix.** A host that is left as an outlier counts toward the [limit of two](../failover-limits.md).

**Cost.** When two of three zones stall at once, a call that meets both does not reach the third. 5 of 273 gathers missed, all in the first 0.1 s, against 1 before the fix and 33 in 0.6.0 (one run each).

**Tests.** `tests/reproductions/gather/slow_poison_request_reaches_every_replica.py`.

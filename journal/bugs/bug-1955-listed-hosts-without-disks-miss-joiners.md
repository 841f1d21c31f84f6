# K1955: Listed hosts without data directories report the shards of joiners as absent after they all restart

Status: fixed
Severity: wrong answer

**Found by** the `shards` campaign, as the remainder of seed 6104193.

**Symptom.** All hosts of the cluster file restart together, and have no data directories. They give `kNotFound` for the shards of running joiners until one of those contacts them, which takes about 1 s.

**Cause.** Without a data directory, a host cannot tell a restart from the first start of its cluster, and only the joiners have their records.

**Fix.** Such a host takes every start for a restart, and waits 3 s for joiners unless it meets a loaded host. Cost: in a new cluster of such hosts, `kNotFound` comes only after those 3 s.
A gather for an unserved shard waits meanwhile, or gets `kUnavailable` if its timeout is shorter.

**Tests.** `AbsenceTest.ShardOfAJoinerIsUnavailableAfterAllListedHostsRestart`.

# K1955: Listed hosts without data directories report the shards of joiners as absent after they all restart

Status: open
Severity: wrong answer

**Found by** the `shards` campaign, as the remainder of seed 6104193.

**Symptom.** All hosts of the cluster file restart together, and have no data directories. They give `kNotFound` for the shards of running joiners until one of those contacts them, which takes about 1 s.

**Cause.** Without a data directory, a host cannot tell a restart from the first start of its cluster, and only the joiners have their records. Waiting for joiners in both cases would delay
`kNotFound` by 3 s after each start of such a cluster; see [the design](../directory-absent-and-unknown.md).

**Tests.** `AbsenceTest.KnownBugShardOfAJoinerIsAbsentAfterAllListedHostsRestart`, which is expected to fail.

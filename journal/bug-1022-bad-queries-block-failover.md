# K1022: Queries that fail on every replica can keep a valid one from failing over

Status: open, partly fixed
Severity: other

**Found by** an independent, model-run test on real daemons, before the release. The machine was heavily loaded.

**Symptom.** One of three replicas fails every call, and a quarter of the queries fail with `unavailable` on all of them. Then 1 to 4 of 240 valid queries fail (five runs). In 0.6.0 none does.

**Cause.** A service has one [failover budget](failover-limits.md) at each lead, and a call that finds it empty fails, whatever its query.

**First fix.** At first every second error was charged, and only successful failovers refilled the budget. So 180 of the 240 completed, and with two failing zones 20 of 30 gathers of 240 shards.
Now only shards that fail in the end are charged, and every reply refills. That fixed the two zones.

**What is left.** By the code, a bad query makes a second pass and so costs four tokens, while the three valid ones between earn three. The budget is then empty at times. This was not traced.

**Tests.** `tests/reproductions/gather/bad_queries_block_failover.py`, expected to fail, and `two_failing_zones_exhaust_failovers.py`.

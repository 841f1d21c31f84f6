# K1022: Queries that fail on every replica can keep a valid one from failing over

Status: fixed
Severity: other

**Found by** an independent, model-run test on real daemons, before the release. The machine was heavily loaded.

**Symptom.** One of three replicas fails every call, and a quarter of the queries fail with `unavailable` on all of them. Then 1 to 4 of 240 valid queries fail (five runs). In 0.6.0 none does.

**Cause.** A service has one [failover budget](../failover-limits.md) at each lead, and a call that finds it empty fails, whatever its query.

**First fix.** At first every second error was charged, and only successful failovers refilled the budget. So 180 of the 240 completed, and with two failing zones 20 of 30 gathers of 240 shards.
Now only shards that fail in the end are charged, and every reply refills. That fixed the two zones.

**Second fix.** A bad query made a second pass and so cost four tokens, while the three valid ones between earned three. Half of the budget is now kept for first failovers, so it lasts while half of the queries are valid.
The lead also tells a replica that another has answered the call which it failed. That replica then [declines](../service-trials.md) its calls, which needs no token, whatever the share of bad queries.

If over half of the queries are bad when a replica begins to fail, some valid ones still fail, until three have had a token.

**Tests.** `BadQueryTest`, `tests/reproductions/gather/bad_queries_block_failover.py` and `two_failing_zones_exhaust_failovers.py`.

# Failovers that cannot multiply

**Problem.** In 0.6.0 one request killed five replicas in 55 ms, and two tiers made nine leaf calls for one while the leaves failed.

**Decision.** A shard counts the replicas that its request may have crashed or stalled, and stops at two. Failovers after handlers' errors have a budget.
[The gather layer's README](../src/core/gather/README.md) has the rules. An embedded node dies with its handler, which looks like a host that was dead before. So a second replica acknowledges at once, and counts only if it has.

The scripts are in `tests/reproductions/gather`, and the figures are from real daemons.

| First design | What broke | Now |
|---|---|---|
| Every error took a token | A rolling restart failed 155 to 236 of 400 calls that had only waited | A call that no handler ran is free |
| Each second error was charged, and only successful failovers refilled | With 25% bad queries the budget stayed empty, and 193 of 240 valid ones completed. Two failing zones left 7 of 12 | Only shards that fail in the end are charged, and every reply refills |
| No failover below a failover | A host that failed in both tiers left 54 of 60 | One, while the budget is full |
| Only crashes and silences counted | A request that hung made each host an outlier in turn, moved on, and reached all five | A host that is left as an outlier counts too, as does an acknowledged hedge |

At first the tiers shared only a flag, which allowed one failover in each tier below a failover. That still doubles with each tier, and two tiers made 7 leaf calls. Now a request carries the count of failovers that led to it, and an error
the count that its nested gathers spent. In the simulator, trees of two, three and four tiers each make 5 leaf calls. On real daemons, a lasting outage of the leaves has 1.6 for each root gather.

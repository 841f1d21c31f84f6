# K1917: The hedge of an aggregator's call repeats its nested failovers

Status: open
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** G17. With four aggregators and four leaves, a request that every leaf fails with `kInternal` runs 8 times in the last tier, in place of at most five.
Its failovers make the call late, so the root hedges it. Without a hedge it runs 5 times.

**Cause.** By the code: an aggregator reports its nested failovers only with its error (`src/core/gather/call_responder.cc`). `ReplicaSwitcher::TryHedge` sends the
hedge before that, with a count of 0, so the second aggregator's nested gather has all of its failovers too. The limit in `src/core/gather/README.md` excepts no hedge.

**Why it is not fixed.** When the hedge leaves, the first aggregator may spend all four failovers, and has not said how many it has. So any leaf call of the hedge can be the sixth, and only a tree without hedges keeps the limit.
A hedge that carries the full count would lower 8 runs to 6. But a hedge often is the only live call, because its first aggregator is dead. It would then fail at one bad leaf, and with two aggregators
so would a query that succeeds today. That was not built. A shard has one hedge at a time, within the hedge budget, and its nested calls run only on spare workers.

**Tests.** `clients/hedge_of_aggregator_repeats_failovers`: broken in 3 of 3 runs, and its control in 0 of 2.

# Retries that cannot multiply a slow host's load

**Problem.** In 0.6.0 the last late shards of a gather needed no retry credit, a late original reply counted as a loss, and `HostBackoff` expired before a lead called that
host again. A host that lost nothing got each call three more times. Yet one lost request was a miss if the handler took over half of the timeout.

**Decision.** Calls are acknowledged, only a response to a retry proves a loss, and retries come from a budget that proven losses fill.
[The protocol](../docs/gather-protocol.md#retries-and-replicas) has the rules.

## Result

Simulator, `uniform` on 2,000 noisy hosts of which 16 are 14 times slower; seeds 41 to 43, median and worst. It includes the [outlier table](outlier-table.md) and the new admission.

| Replicas | 0.6.0, one seed | Now | Now, without slow hosts |
|---|---|---|---|
| 1 | 29 | 80.9, 78.8 | |
| 3 | | 96.3, 96.0 | 97.0, 96.8 |

These steps are from 500 hosts with 4 slow ones, one replica and seed 1. Admission changed between the rows, so only the figures within a row compare.

| Step | On time, % |
|---|---|
| Budgets, acknowledgements and the table, against 0.6.0 | 34 to 65.9 |
| A slow lead paces its requests at the CPU cost of its last saturation | 63.5 to 76.2; with seed 2, 63.5 to 73.6 |
| That pacing, a third slower and never corrected downward | 83.5 and 74.9. Not kept, since it would cap an overloaded lead at two thirds of its capacity |

The slow hosts were only half busy. They were late because the replies to their own gathers blocked their sockets for 100 to 300 ms, and `CpuMeter` had forgotten its estimate by the
next gather. That pacing was removed again, because it ruined an overloaded lead on real processes. The first table, and the runs in
[outlier-table.md](outlier-table.md), still had it; [admission.md](admission.md#real-processes) has the figures without it.

## What failed

| Attempt | Effect, in the simulator | Remedy |
|---|---|---|
| A budget alone | A host with slow handlers got 147 retries for 122 calls, since all spare tokens go to the slowest host | No retry before the acknowledgement is due, nor before the host's own estimate, unless losses are frequent: 11 for 391 |
| Acknowledge at once if a retry after the usual time could be late | Doubled the datagrams of a lead at 83% of its CPU; seed 31041 of the performance campaign lost 26 points | At once only if calls take a fifth of the timeout |
| Acknowledge only at half of the spare time | Leads with few gathers got shedding thresholds too late: a goodput of 646 of 1,000, against 755 with a quarter and 866 at once | The same rule |
| One level of the budget for polls of running calls and for silent hosts | Polls took the token that a lost request needed | Four levels; see `RetryReason` |
| A silence as evidence of a dead host | It erased the known delay of a slow link, which caused more silences: 121 retries for 391 calls | The delay stays while a Pong may still come |
| Repeated retries from the same level | Each call at the start of a delay cost 4 retries and 12 datagrams of MTU probes | A second retry needs recent losses |
| No proof from hosts of 0.6.0 for lost replies | At 10% loss, 8 of 32 gathers completed on real daemons | Their reply after a retry counts as proof, so the 5% bound does not cover them |

## Cost elsewhere

Against 0.6.0, with seeds 41 to 43: `fanin` -0.2, `mixed` 0.0, the `compute` workloads -0.2, -0.3 and +0.1, and 1% loss -0.2 and 0.0 points on average. **`racks` lost 1.0, 4.5 and 4.9.** The cause
was elsewhere; see [K1070](bugs/bug-1070-racks-lose-against-0.6.0.md). It varies by 2 points with any change, and the fabric estimator changed at the same time. Over 90 fresh seeds of the performance campaign the mean is +0.08; the worst are 32026 (-8.5) and 32051 (-7.2).

Deleting `RejectLargeJobsEarly` cost 0.4, 0.1 and -0.2 points on the three `compute` workloads, and 0.02 on 21 worker-bound campaign seeds. Removing `EstimateSuccessShare`, or the hedge budget's win share,
changed those seeds by under 0.05. Both stay, because they were added for noisy machines and saturated leads, which those seeds hardly have.

# When to demote and when to admit

**Problem.** Both decisions are final, and the real protocol makes them with estimated sizes, on
ports that do not see each other. All figures are from the simulator, on tuning traces (seeds 11 and
12), each change by itself. Differences under 0.5 points (1 on dense) are noise.

## Admission

| Admit when this share of the work remains | fanin | crossed | dense |
|---|---|---|---|
| 80% | | | 67.4 (39 admitted and missed) |
| **50%** | 91.0 (17) | 86.2 (18) | 68.0 (28) |
| 20% / 10% | 90.9 (9) | 85.9 (15) | |

Each column is from one version of the core, but the columns are from different ones. The share hardly
changes the result. A port also requires every size to be known, and room for a multiple of the work
ahead: 1.25 in these runs, and now 3 ([victim-selection.md](victim-selection.md)). With 1.5 times plus 2 ms, admitted misses on crossed fell from 34 to 18, but on dense 55 more
coflows were demoted, and on-time fell by 1.3.

Bulk was first admitted as soon as it fitted. A heavier one that arrived just after then lost to it.
It now stays pending for a tenth of its timeout, or until half is done.

## Combining the ports' proposals

The first proposal to reach the lead wins. I expected simultaneous victims on different ports to
explain the gap on crossed, and tried holding each proposal for a random 7 to 15% of the time left,
with the victim deprioritized only locally.

| | crossed | fanin | dense | Notice on crossed |
|---|---|---|---|---|
| At once | 84.0 | 93.6 | 70.4 | 0.66 |
| Held (crossed and fanin: with a smaller estimate margin too) | 83.0 | 93.5 | 69.7 | 0.50 |

It lost, because the other ports keep serving the victim. The fluid model agrees that there is nothing
to gain: with concurrent victims it gives 93.5 against 93.5 on crossed, and 79.7 against 79.9 on dense.
Pressure summed over ports is the `dcoflow` baseline, which is central and free, and does no better
([baselines.md](baselines.md), docs/performance.md).

## The victim

The most remaining work for each unit of weight, scaled by the coflow's width
([victim-selection.md](victim-selection.md)). Against `edf-drop`, which rejects only a coflow that
cannot finish alone, see docs/performance.md. Two additions matter only with weights: a job that cannot
fit even alone never evicts others, and small victims are restored if a later, larger one frees enough.
The pass is checked against brute force for equal weights.

## Estimates and margins

| Change | crossed | fanin, load 1.5 | dense |
|---|---|---|---|
| None: unannounced sizes are one standard error below the sample mean | 87.7 | 88.9 | 68.2 |
| The sample mean | 87.2 | 88.4 | 68.8 |
| Plan unstarted coflows with 92% of the port | 87.9 | 88.9 | 69.3 |
| Plan unstarted coflows with 2 ms less time | 88.2 | 88.7 | 60.2 |
| Keep a nearly finished coflow in its lane after a last-moment demotion | 87.7 | 88.9 | 68.0 |

No margin was kept. The estimate is now half a standard error below the mean, from more samples
([port-time.md](port-time.md)).

## Coupled ports

Admitted misses on crossed ignored every margin. Printing each one showed the same picture: one flow
short, by a few hundred bytes, from a host that was sending a long one-to-many coflow. I blamed that
coflow's earlier deadline, and let a sender send first any coflow with at most 1 ms of work at its
port, which gained 0.2 to 1.0 points. The real cause was a priority inversion below the scheduler, and
the rule is gone; see [port-time.md](port-time.md).

## Bulk under overload

fanin at load 3 (seed 14) with one weight-1 shuffle into the busiest receiver: needing 20% or 40% of
the port, it finished at 5.4 s of 6 s, and queries fell from 74.9% to 73.0% and 69.3%. A shuffle with
slack (30 MB in 60 s) left fanin at 94.5% against 94.4%.

## Bulk that needs more than its share

Bulk was planned against half of each port, so a shuffle that needed 60% was demoted on an idle
cluster. Reserving more would let it take most of a port from queries. It is now demoted only if it
does not fit on the whole port. Until its remaining work fits in half of the port it stays pending and
unprotected, so it costs queries nothing; after that it is admitted and protected like any other.

## The last notice

The lead demotes what is still pending at its notice, and ports approximated that time without timer
lateness and had no timer for it. `GetNoticeTime` now serves both, and a port plans again just before
it. That exposed coflows that fitted only on paper: one whose path dropped every payload was admitted.
A port no longer admits at the notice while a peer is silent.

Both special cases around the notice stay. A demoted coflow must use a low switch queue, so "demote
and keep serving" starves its last datagrams behind the next coflow's; that design was not built.

| Simulator | On time | `at_risk` |
|---|---|---|
| Full 10 Gbps port (2,154 coflows), short coflows end before the notice | 89.7 | 4 |
| The same without that rule | 88.3 | 114 |
| fanin at load 1.5 (seeds 211 and 212, 5,062 coflows) | 89.0 | 30 |
| The same, all coflows end before the notice | 88.4 | 0 |

The last row would meet the 0.5% limit for `at_risk`, but turns about one false alarm into one miss. The on-time share is the main metric, so it was not kept.

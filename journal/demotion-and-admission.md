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
changes the result. A port also requires every size to be known, and room for 1.25 times the work
ahead. With 1.5 times plus 2 ms, admitted misses on crossed fell from 34 to 18, but on dense 55 more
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

The most remaining work for each unit of weight. Against `edf-drop`, which rejects only a coflow that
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

No margin was kept.

## Coupled ports

Admitted misses on crossed ignored every margin. Printing each one showed the same picture: one flow
short, by a few hundred bytes, from a host that was sending a long one-to-many coflow with an earlier
deadline. A sender now sends first any coflow with at most 1 ms of work at its port. With 0.5 and
1.5 ms, crossed gained 0.5 and 1.0 points on seed 11, and 0.2 and 0.4 on seed 12. Advancing larger
jobs within the slack of earlier ones added nothing.

## What remains

crossed, dense and facebook stay 4 to 7 points below the fluid model. About 1.5 of crossed's are
control bytes (fluid model with that overhead). The rest is not isolated; the likely cause is that the
fluid model rematches senders and receivers instantly, while a receiver learns that a sender is busy
only by waiting for it. Feedback from senders, as in SIRD, is the next thing to try.

## Bulk under overload

fanin at load 3 (seed 14) with one weight-1 shuffle into the busiest receiver: needing 20% or 40% of
the port, it finished at 5.4 s of 6 s, and queries fell from 74.9% to 73.0% and 69.3%. A shuffle with
slack (30 MB in 60 s) left fanin at 94.5% against 94.4%.

## A trade-off left on the side of the main metric

Requiring 8% of the timeout as further slack before admission cut crossed's admitted misses from 15 to
4 and from 14 to 6 (seeds 11 and 12), at no cost there. But dense fell from 71.7% to 68.6%: more
coflows are still pending at the last notice, and a demotion then costs them their lane. It was not
kept, so crossed stays above the 0.5% limit for admitted misses.

# Beating the design's order and victim

**Problem.** Moore-Hodgson is optimal for one port, but most coflows of dense, facebook and crossed use
many. The transport cannot remove all of its overhead, so a better policy has to pay for it.

## Options in the fluid model

Percent on time, seed 31, with 4,458 to 10,693 coflows a trace. Shorter traces misled: on 462 coflows
a deadline 1 ms earlier cost 4 points, and on 916 it gained 0.7. Each row below the second changes
one thing in the second.

| Policy | dense | facebook | crossed |
|---|---|---|---|
| The design: admit at half of the work | 76.95 | 91.75 | 92.21 |
| Never admit | 77.76 | 91.45 | 92.21 |
| Demotions are revocable | 77.92 | 91.70 | 92.23 |
| Smallest first, where 1.1 / 2.5 times the work still meets every deadline | 77.16 / 77.72 | 91.41 / 91.52 | 91.71 / 92.21 |
| Order by deadline plus the remaining work | 77.17 | 91.23 | 91.67 |
| Plan earlier jobs with 5% more work | 77.46 | 91.43 | 92.03 |
| Victim: the most work at its own busiest port | 77.94 | 91.68 | 91.67 |
| Victim: geometric mean of its work here and at all ports | 79.39 | 93.00 | 92.27 |
| **Victim: work here, times the square root of its width** | 78.84 | 92.71 | 92.26 |
| The same with an exponent of 0.3 / 0.8 | 78.47 / 78.68 | 92.49 / 92.66 | 92.27 / 92.13 |

No order beats deadline order, but the victim can be chosen better: evicting a wide coflow also
relieves other ports. No port knows a coflow's total work. The *width* needs no message: it is the
spec's flow count divided by the flows at this port.

With admission at half of the work, an exponent of 0.4 gained only 0.2 on dense and 0.1 on facebook,
because the wide coflows were no longer evictable. So early admission now requires room for 3 times
the work ahead instead of 1.25. Other coflows are admitted at the last moment.

## In the simulator

Means of two tuning traces (seeds 211 and 212); unrelated changes move dense by about 0.5 and crossed
by 0.2. The gain is smaller than in the fluid model, and near the noise.

| Change | Without | With |
|---|---|---|
| Width, dense | 71.0 | 71.0 |
| Width, crossed | 88.1 | 88.4 |
| Admission slack of 3, dense, on two versions of the core | 71.4, 71.4 | 71.8, 71.0 |
| A small job overtakes if it takes at most 10% / 30% of the others' slack, crossed (seed 12) | 88.7 | 88.6 / 88.0 |
| A second pass with mean sizes serves its victims last, fanin at load 1.5 | 88.5 | 88.6 |

The width and the slack stay, on the evidence of the long fluid runs. I expected overtaking to protect small coflows
from ending just in time; it raised `at_risk` instead (18 to 28).

A sender that has most of a fan-in's bytes sees a width of 100 to 400, which is only noise: hot-senders
lost 0.2 points (six seeds). The width is therefore capped at 32.

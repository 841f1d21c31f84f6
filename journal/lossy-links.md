# Links that lose datagrams or flap

**The question.** A workload with such links had about 2 points fewer coflows on time than with 0.6.0. What regressed?

**Method.** Simulator, with a [patch](../lab/experiments/lossy-links.patch) of its fabric in each release. A *lossy* host loses that share of what it sends and receives, and a *flapping* one is cut off for a part of each period.
The first three workloads are `uniform --hosts 96 --link-mbps 10000 --duration-s 3 --load 2 --rtt 300us`, and the last is `light --hosts 32 --link-mbps 1000 --duration-s 3 --load 0.5`.
Each cell is the mean percentage on time of seeds 1 to 3, which also guided the fixes: 0.6.0, 0.7.0, and now.

| Fault | Gathers, one replica | Three replicas | Stored | `light` |
|---|---|---|---|---|
| 5% of the hosts lose 30% | 74.3, **35.5**, 81.2 | 96.7, 97.0, 97.5 | 77.0, 79.5, 80.3 | 71.3, 75.2, 73.9 |
| 27% lose 10% | 97.6, **85.0**, 98.2 | 99.4, **96.4**, 99.0 | 97.9, **95.3**, 97.2 | 91.5, **83.7**, 91.4 |
| 5% are cut off for 10 ms in 20 | 89.1, 97.8, 97.8 | 100, 99.6, 99.5 | 97.6, 97.5, 97.6 | 93.8, 93.2, 94.8 |
| For 50 ms in 200 | 94.8, 97.6, 97.6 | 100, 100, 100 | 96.8, 96.9, 96.7 | 98.3, 99.0, 99.0 |
| For 300 ms in 1,000 | 54.8, 60.4, 58.8 | 99.3, 99.3, 99.3 | 54.7, 52.9, 59.6 | 86.9, 88.5, 87.9 |

Flapping had not regressed, and neither had 2% loss on all hosts. Loss on some hosts had, for two reasons: [K2130](bugs/bug-2130-lossy-host-postpones-its-retries.md) and
[K2131](bugs/bug-2131-random-loss-limits-an-uneven-load.md). I first suspected the retry budget, but lifting it changed at most 3 points.

## Wide stored coflows

These [lose up to 4 points](stored-flow-cost.md#wide-coflows-on-slow-machines) with a round trip of 3 ms. On 128 hosts, shuffles of 48 by 4 flows now match 0.7.0 at 2% and 8% loss, and so do fan-outs to 64 receivers at 2%.
At 8% the fan-outs have 67.2% on time against 70.1% (8 seeds), and with `--loss` 66.1% against 67.7% (12 seeds, each with a deviation of 1.8). Before the fixes of K1975 and K2131, the latter was 67.5%.

Faster repeats of an Offer or a Report gained nothing. Without any of the rules for wide coflows, the 67.2% became 68.1%. So no single rule explains the loss, and none was changed.

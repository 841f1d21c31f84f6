# The checks before release 0.7.0

**Problem.** The full campaign and the full set of reproductions had last run many commits earlier, and the check with an operator had passed only 21 of 28 runs on a loaded machine.
A tester who wrote none of the product's code repeated them. [The manual](../docs/promise-checks.md) has the method and the current results.

## Earlier results

These were on the manual's page before.

These campaigns ran in the simulator at commit a86b816b, from seed 900000. No seed crashed or gave a wrong answer.

| Mix | Seeds with a violation |
|---|---|
| `durability` | 1 of 5,000, `P1/lost-data`: all three disks were lost, and a cluster file omitted the only restored one. The reads fail with `outcome_unknown`, which the checker now [expects](../lab/harness/README.md#expected-errors) |
| `many-disks`, `failure-domains` | 0 of 5,000 each |
| `membership` | 1 of 5,000, `leak`: one of 41 hosts keeps 8,233 bytes of log, and the limit is 8,192 |

The other mixes last ran in full at commit 6947e8a0, from seed 600000, before the mixes with racks existed. No seed crashed, lost data or gave a wrong answer. Later commits fix the causes that were diagnosed.

| Mix | Seeds with a violation |
|---|---|
| `standard` | 11 of 30,000, all `progress` |
| `long-outages` | 1 of 5,000, `progress` |
| `power-loss` | 4 of 5,000, all `leak/orphans` |

[The journal](judging-disk-faults.md) has earlier campaigns and their causes.

These runs of release 0.4.0 used processes on one machine with 32 cores, and
`coflow bench --faults random --fault-interval 100ms --duration-s 28` with seeds 71 to 76:

| Other options | Faults | Violations | Exempt reads | Longest split priority (ms) |
|---|---|---|---|---|
| `--workload light --api stored` | 244 | 0 | 27 | 15 |
| `--workload light --replicas 3` | 231 | 0 | 2 | 8 |
| `--workload light --api stored --embedded` | 218 | 0 | 10 | 10 |
| `--workload light --replicas 3 --embedded` | 230 | 0 | 5 | 7 |
| `--workload mixed --hosts 64 --api stored` | 250 | 0 | 63 | 15 |
| `--workload mixed --hosts 64 --replicas 2` | 234 | 0 | 43 | 78 |

With the same options, builds from between commits b02a847 and 69eb55e, or shortly before them, gave these results on 8 CPUs:

| Seed | Other options | Faults | Violations | Exempt reads | Longest split priority (ms) |
|---|---|---|---|---|---|
| 5101 | `--workload light --api stored` | 244 | 0 | 1 | 17 |
| 5102 | `--workload light --api stored --embedded` | 243 | 0 | 11 | 16 |
| 5103 | `--workload mixed --hosts 16 --api stored` | 237 | 0 | 17 | 13 |

[The repair time on real daemons](../docs/performance-one-machine.md#rebuilding-a-lost-disk) has a benchmark of its own.
`repair_time_bench` (build it by name) measures the repair in the simulator. At 1 Gbps, with half of
its port busy, a receiver that returns with an empty disk has its 100 MB back after 1.9 s.


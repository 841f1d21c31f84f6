# The checks before release 0.7.0

**Problem.** The full campaign and the full set of reproductions had last run many commits earlier, and the check with an operator had passed only 21 of 28 runs on a loaded machine.
A tester who wrote none of the product's code repeated them. [The manual](../docs/promise-checks.md) has the method and the current results.

## Findings

| Finding | Found by | State |
|---|---|---|
| K1562, a wrong answer: a gather reports the version `""` if its status changes before its first reply | 9 of 25,000 random trees in Go on real daemons, whose leaves kept changing their versions. None mixed versions. The simulator does not run that client code | Fixed |
| K1560: a reply's grant of 180 ms breaks P3 on a slow clock | A directed test at the limits of the fault model | Fixed, with 160 ms |
| K1561: a superseded sender keeps its priority after a heal | Seed 1014570 of `standard` | Fixed |
| K1563: closing a client drops a release behind paced Sends | Reading that change | Fixed |
| K1564: a stored coflow's `demoted` arrives after its deadline | Two runs on 250 machines, and reading the client | Fixed |
| [K1565](bugs/bug-1565-restored-replica-of-drained-host-lags.md): a gauge stays above 0 | Seed 1001999 of `durability` | Open |
| A JVM hangs if a handler calls `System.exit` and a shutdown hook closes the client; errors about sizes showed heap addresses to callers | About 55 bad inputs and races each in Java and Go | Fixed |

A blind test of `coflow peers`, from the manual alone, named the planted cause and host in 13 of 14 rounds, and never a wrong host. It missed one of two slow callers. The command was changed afterwards, and the test was not repeated.

## The runs

The first campaigns began at seed 1000000, and those on 9a29c890 at 1100000. They got only idle CPU time, which is why they are incomplete. Seed 1000040 of `failure-domains` has the faults and the endless search for a copy of K1233; that it has the same cause is not proven.

The runs with an operator had 60 s of faults, and 4 or 8 CPUs at a raised priority. Their seeds began at 1000100 and 1000200, and on 9a29c890 at 1100100 and 1100200. The latter had only `upgrade`, `disks`, `combined` and `restarts` on 32 hosts.
Seeds 1100102, 1100103, 1100122, 1100123 and 1100200 had notices that were late by seconds. Those that were read fell within one minute, at the same instants in separate runs. The tester had started three copies of a script that needs 18 GB beside a build, and the machine ran out of memory.
Four further runs of `restarts` and `mistakes`, from seed 1100140, passed. The lack of memory also killed one run of `history/local_flows_block_all_sends`, and spoiled five scripts of `fleet`. Eight other scripts failed at a load average of 150 to 500.

`lab/audit` passed with seed 1000301 on 7d4194c6. With seed 1100301 on 9a29c890, host 2's empty disk left two orphans on host 3, whose drain then waited for them as the manual says.

`coflow bench --faults random --fault-interval 100ms --workload mixed --hosts 16 --api stored --seed 1000404` reported lost data and unfinished requests in four of four runs. Its schedule replaces nine disks in 2 s, so hosts needed `coflow recover`. After that command every request ended, and the reports that were traced
were a quarantined flow and reads from before the recovery. The four benchmarks on 9a29c890 (seeds 1100401 to 1100405) leave that workload out.

The 21 layouts of the scripts in `fleet` held on 7d4194c6, including a rack's lost disks and a zone's outage on 200 processes. `history/shed_read_names_no_missing_flow` reached its trigger in one of four runs, against three of three on 0.6.0. A variant of it had the same goodput on both, and 0.6.0 also shed nothing in half of those runs.

`coflow bench --workload fanin --api stored --hosts 32 --duration-s 5` alternated with 0.6.0 on seeds 1100501 to 1100503, through `coflowd`. On time were 94.4%, 92.8% and 94.8%, against 93.4%, 93.2% and 94.1%. A flow took 1,337, 1,331 and 1,203 µs of CPU time, against 1,264, 1,293 and 1,218.

## Changed tests

| Test | Verdict |
|---|---|
| The campaign's limit of 8 KiB of permanent log records | It was wrong: seed 903974 has one record of 205 bytes for each of 36 hosts. The check now allows no record of a coflow, and 256 bytes for each permanent group |
| `OverloadedLeadOfANoisyFleetShedsOnlyItsOwnGathers` | Its limit had fallen from 50% to 25%, and is restored. The default seed sheds 51%, and six others 89% to 91% |
| `ThresholdsEndAfterAnOverloadOfNoisyHosts` | It allowed 2%, and now nothing. Seven seeds shed nothing |
| The script of K20 | It had dropped seed 21015, which fails again, and has it back |
| The Java soak's check for leaks | The first replacement was weaker. The second is as strict |
| The trees of the `shards` campaign, which get 10 s more with joiners | No existing check is weaker, but the wait was added after failures and excuses real behaviour. The manual now states that limit |
| `store/many_segments_block_full_disk` | As strict: 0.5.0 writes the segments, and still fails the script |
| `store/upgrade_refusal_strands_flows` | It restores four hosts instead of two, because 0.3.0 completed its coflow only for some keys |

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

[The repair time on real daemons](earlier-figures.md#rebuilding-a-lost-disk) has a benchmark of its own.
`repair_time_bench` (build it by name) measures the repair in the simulator. At 1 Gbps, with half of
its port busy, a receiver that returns with an empty disk has its 100 MB back after 1.9 s.


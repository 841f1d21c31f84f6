# Refused stored coflows during a rolling upgrade

**Problem.** In [a rolling upgrade from 0.6.0 on 16 VMs](search-on-machines.md#the-fourth-question), 29% of the stored coflows were refused, and the run had no control.

**That run's outcomes.** Every refusal was at the lead's client, as in shedding. A quarter to a third of all stored coflows were late while every daemon ran 0.6.0, and its leads began to shed at about the time of the first restart.
Leads of 0.6.0 shed 87% while at most eight hosts were upgraded. The new leads follow the same shared threshold.

**With controls.** Processes on one machine: 48 daemons that `roll_daemons.py` restarts in turn, under `search` with three replicas for 36 or 44 s. Other work kept the load average at 50 to 130, so runs in one row had unequal CPU time.
Each cell has the largest share of the stored coflows from 100 ms that was shed in a period of 4 s, in percent, for each run.

| CPUs, load, new build | 0.6.0 without restarts | 0.6.0 restarted | Upgrade | The new build restarted |
|---|---|---|---|---|
| 8, 4, 9944feb0 | 0 | 0 | 0 | 0 |
| 4, 2.8, 9944feb0 | 0 | 0 | 0 | 0 |
| 4, 4, 9944feb0 | 22, 0 | 0 | 78, 31 | 0 |
| 4, 3.5, with [mixed shedding](mixed-overload.md) | | 0 | 27, 40 | 51 |

**An upgrade refuses nothing while the hosts keep up.** Some stored coflows miss their deadlines, as they do when either build restarts. Stored coflows were shed only in the last two rows, where the CPUs were so overloaded that up to 60% of the gathers were shed too.
There 0.6.0 can shed them without any restart, and 0.7.0 now does so on purpose.

The third row still shows more shedding in a mixed cluster than in either pure one. More stored coflows were late on that new build, and only the leads of 0.6.0 shed for that. I did not confirm this cause by a separate run.
On VMs, [a control](../docs/performance-machines.md#a-rolling-upgrade) that only restarted 0.6.0 shed 59% of them, and the upgrade 60%.

With `coflow bench` of 0.6.0 as the client, an upgrade of 16 daemons lost under 1% of the gathers from 100 ms, and shed nothing.

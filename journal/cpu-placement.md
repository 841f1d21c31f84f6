# CPU placement in `bench`

**Problem.** On crossed, a quarter of the machine was idle while the busiest daemon waited 3.2 s for a
CPU and ran for 2.6 s. Each Pull wakes a sender, which the kernel likes to place on the waker's CPU, and
which then preempts it. Real hosts share no CPU, so this is an error of the test fabric.

Processes on one idle machine with 32 vCPUs, 256 daemons, 7 s of seed 11, one run each. The runs
scatter by about 10 points, so only the large differences count.

| Placement, with the [shared syncs](shared-disks.md) at a multiple of 16 | On time | Daemon CPU per flow |
|---|---|---|
| None | 73.0% | 243 µs |
| `SCHED_BATCH` | 81.0% | 231 µs |
| One CPU for each daemon, by load | 79.2% | 207 µs |
| **Both (chosen)** | 84.2% | 196 µs |
| Both, and each replay thread on its daemons' CPU | 78.8% | 189 µs |
| That, and a pool of CPUs for the ten busiest hosts | 61.8% | 193 µs |

Binding saves a sixth of the CPU, presumably in cache and TLB misses. That is a gain of the harness and
not of the daemon, so a comparison of daemons must use one harness for both.

Before the syncs were shared, lowering the priority of all daemons gave 39%, of all but the busiest
28%, and `SCHED_IDLE` for those 1%, against 19% and 21% without a change. Four replay threads instead
of 16 gave 13%. Binding the replay threads looked best on paper, since a Send then wakes a daemon on
its own CPU, but the slowest 1% of Sends were then 23 ms late instead of 3.

**Only on a full machine.** At first every large run was bound. Beside other work that cost the fan-in
trace, which needs a fifth of the CPUs, 5 to 10 points (the baseline's daemons: 86.5% to 87.3% unbound,
77% to 82% bound; three runs each), because a bound daemon cannot leave a CPU that is taken. So daemons
are now bound only from an estimated 40% of the CPUs, which of the standard traces on 32 is crossed alone.

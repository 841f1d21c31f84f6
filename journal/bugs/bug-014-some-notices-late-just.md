# K14: Some notices are late on saturated machines, and just after an embedded node starts

Status: partly fixed
Severity: other
Remaining: On a saturated CPU, a notice is still late if the job's thread waits for longer than the guard, above all in its first coflows.

**Found by** the checks of release 0.5.0.

**Symptom**: With daemons and jobs on one saturated CPU, a few watchers in some hundred coflows get their first notice after
the deadline, by up to about 30 ms, in some runs of `coflow bench`. The script shows it
for one job beside 32 busy loops. Runs of embedded nodes on 250 VMs had 1 to 3 late notices in their first seconds.

**Cause**: In the script, the library raised `at_risk` 25 ms before the deadline, and the job's own thread then waited 20 to 42 ms for the
CPU, by its `schedstat`. The standbys preempt other threads, so they measure no stall. The I/O thread does, but its lateness widens the guard
only to a quarter of the timeout, because the standbys are assumed to cover it. The late notices of starting embedded nodes are undiagnosed.

**Fix**: The part of the I/O thread's lateness that it spent on a run queue counts like a stall of the standbys, up to half of the timeout.
Beside 32 busy loops, 17 of 428 notices were late in two runs, against 39 of 394. The rest came when the I/O thread had
met no such wait recently. No guard can cover every wait, since the kernel does not bound it. Beside 32 busy loops, a plain Python
thread without the library overslept by more than 25 ms in 43 of 150 sleeps, and once by 68 ms. So even a constant guard of half of the timeout would leave late notices.

**Cost**: On a saturated machine, `at_risk` comes earlier, and so more often. A timer that is 2 ms late costs a read of `/proc`.

**Tests**: `RunQueueGuardTest` fails without the fix. `status/saturated_cpu_delays_notices` still failed in 3 of 3 runs, and is expected to fail.

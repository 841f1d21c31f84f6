# K14: Some notices are late on saturated machines, and just after an embedded node starts

Status: open

**Found by** the checks of release 0.5.0.

**Symptom**: With daemons and jobs on one saturated CPU, a few watchers in some hundred coflows get their first notice after
the deadline, by up to about 30 ms, in some runs of `coflow bench`. The script shows it
for one job beside 32 busy loops. Runs of embedded nodes on 250 VMs had 1 to 3 late notices in their first seconds.

**Cause**: Not confirmed. The client's threads probably wait for a CPU for longer than the guard, in stalls that the checker does not
see; see [late notices](late-notices.md).

**Fix**: None has been attempted.

**Tests**: `tests/reproductions/status/saturated_cpu_delays_notices.py`, expected to fail. It depends on timing, and does not cover the
start of embedded nodes.

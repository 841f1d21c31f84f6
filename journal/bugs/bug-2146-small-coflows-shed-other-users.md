# K2146: One user's flood of small stored coflows gets other users' queries shed

Status: open
Severity: failed queries

**Found by** `lab/benchmarks/stalls`.

**Symptom** Beside 20,000 small coflows a second, 60% to 96% of another user's stored queries and 87% to 98% of its gathers are on time. One run at a load average of 50 had 31% and 68%.

**Cause** The flood saturates the receiver's event loop, whose socket is first in, first out. Why the flood's own threshold does not prevent that is not diagnosed.

**What remains** Pacing the flooding client [helped](../event-loop-stalls.md). No further fix has been tried.

**Tests** `tests/reproductions/stress/small_coflows_shed_other_users.py`, which is expected to fail.

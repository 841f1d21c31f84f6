# K2148: An embedded job above its capacity completes about half of it

Status: open
Severity: failed queries

**Found by** the test of [K1804](bug-1804-submitters-outrun-client-thread.md) at 2 to 10 times the capacity.

**Symptom** It completes 48% to 85% of its capacity, against a target of 70%, and another user has as little as 95% on time.

**Cause** The thread of the node also delivers every refusal, and the node still sheds gathers that the client could refuse at a lower cost. The shares of those two are not measured.

**What remains** See the [attempts](../client-overload.md#what-failed).

**Tests** `tests/reproductions/stress/one_job_exceeds_its_capacity.py`, which is expected to fail.

# K2148: A job above its capacity can complete under half of it

Status: open
Severity: failed queries

**Found by** the test of [K1804](bug-1804-submitters-outrun-client-thread.md) at 2 to 10 times the capacity.

**Symptom** An embedded job completes as little as 36% of its capacity, and one with 24 shards through `coflowd` 49%, against a target of 70%. Another user has as little as 95% on time.

**Cause** The thread of an embedded node also delivers every refusal, and the node still sheds gathers that the client could refuse at a lower cost. The shares of those two are not measured.

**What remains** See the [attempts](../client-overload.md#what-failed).

**Tests** `tests/reproductions/stress/one_job_exceeds_its_capacity.py`, which is expected to fail.

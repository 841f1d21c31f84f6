# K567: A `Read` within 2 MiB of the cgroup's limit gets the job killed

Status: fixed
Severity: crash

**Found by** the independent, model-run test of operations.

**Symptom.** The kernel kills a job that reads a flow of 500 MiB under a limit of 512 or 513 MiB (A26).

**Cause.** The check left no margin for page tables and for the buffers of the verification.

**Fix.** It requires 4 MiB and 1/128 of the size to spare.

**Cost.** A `Read` within that margin is refused.

**Tests.** `test_read_near_the_limit[rising_limit]`. Script: `operations/read_near_cgroup_limit_kills_job`.

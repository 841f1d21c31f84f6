# K420: a `Read` above a cgroup v1 memory limit got the job killed

Status: fixed

Severity: crash

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: The kernel killed a job with a limit of 128 MiB that read 256 MiB.

**Cause**: The estimate of the available memory read only cgroup v2, and ignored shared memory.

**Fix**: It reads both versions and counts shared memory as used.

**What failed**: From the code, concurrent `Read`s can each pass the check against the same free memory. A reservation
for them refused `Read`s that fit (K503), and was undone.

**Cost**: None.

**Tests**: `AvailableMemoryTest`. The script is `tests/reproductions/clients/read_ignores_cgroup_v1_limit.py`.

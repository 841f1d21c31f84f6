# K420: a `Read` above a cgroup v1 memory limit got the job killed

Status: fixed

Severity: crash

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: The kernel killed a job with a limit of 128 MiB that read 256 MiB.

**Cause**: The estimate of the available memory read only cgroup v2. It also ignored shared memory, and the other
`Read`s in progress.

**Fix**: It reads both versions and counts shared memory as used. A `Read` of large flows reserves their size while it
copies them.

**Cost**: Concurrent `Read`s near the limit are refused somewhat early, because copied bytes count twice meanwhile.

**Tests**: `AvailableMemoryTest`. The script is `tests/reproductions/clients/read_ignores_cgroup_v1_limit.py`.

# K420: A `Read` above a cgroup v1 memory limit gets the job killed

Status: open
Severity: crash

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** A26: a job with a limit of 128 MiB reads a flow of 256 MiB, and the kernel kills it. It must get
`kResourceExhausted`, as it does under `RLIMIT_DATA`. No document restricts the promise to cgroup v2.

**Cause.** `EstimateAvailableMemory` reads only the line `0::/` of `/proc/self/cgroup` and `memory.max`, not
`memory.limit_in_bytes`. From the code, and not run: under v2, up to eight concurrent `Read`s each pass the check
against the same free memory, and `shmem` does not count as used.

**Tests.** `clients/read_ignores_cgroup_v1_limit`, expected to fail.

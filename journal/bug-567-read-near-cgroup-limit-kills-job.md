# K567: A `Read` within 2 MiB of the cgroup's limit gets the job killed

Status: open

Severity: crash

**Found by** the independent, model-run test of operations.

**Symptom**: A job reads a flow of 500 MiB. Under memory limits of up to 511 MiB it gets `kResourceExhausted`, and at 514 MiB it succeeds.
At 512 and 513 MiB the kernel kills it (A26).

**Cause**: `FlowAssembler::TakeFlows` compares the size with the estimate without a margin. The estimate counts only anonymous and shared
memory, while the cgroup is also charged for page tables and other kernel memory.

**Tests**: `operations/read_near_cgroup_limit_kills_job`.

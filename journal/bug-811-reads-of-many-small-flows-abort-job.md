# K811: A job that keeps `Read`s of many tiny flows is aborted at its memory limit

Status: partly fixed
Severity: crash
Remaining: A job at its `RLIMIT_DATA` is still sometimes aborted if it reads small flows and flows above 1 MiB concurrently.

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** A job that keeps the results of `Read`s of 10,000 flows of 8 bytes is aborted at its `RLIMIT_DATA`, and gets no
`resource_exhausted` (A26). With one flow of the same total size it gets that error.

**Cause.** There were four.

- The check of K945 counted only the bytes of the frames. A flow's objects take about 150 bytes in C++, and 830 in Python.
- A frame's buffer was allocated before any check, so a frame of 900 KB aborted a job that had less left.
- The stack of a thread that verifies a flow or closes its file could take all that the limit left.
- The probe of the freed heap allocated until `malloc` failed, so another thread's allocation could fail meanwhile.

**Fix.** The objects of flows and of missing flows are checked before they are allocated. A failed allocation of a frame, a flow or a result
fails only its `Read`: the rest of the frame is skipped. A thread starts only if 1 MiB remains, and the heap is probed only if it has enough free bytes.

**What remains.** In 830 random Python jobs, 4 were aborted in the allocation of a thread's data, and 2 got `MemoryError`. All ran four concurrent `Read`s of
both kinds of flows, whose checks and allocations can interleave. Suspending the probe while a flow in a file is unverified left 1 and 1, and is not included.

**Cost.** In Python, a `Read` needs 2 MiB to spare. The library still ends a job whose own allocations have left no memory for a request's bookkeeping.

**Tests.** `test_reads_continue_after_a_refusal` and `test_retained_lists_of_missing_flows_reach_the_limit` fail without the fix, as does
`test_thread_stack_leaves_memory_for_the_read`. Script: `clients/reads_of_many_small_flows_abort_job`.
`clients/mixed_concurrent_reads_abort_job` shows what remains, and is expected to fail.

# K811: A job that keeps `Read`s of many tiny flows is aborted at its memory limit

Status: partly fixed
Severity: crash
Remaining: The library can abort a job that keeps allocating at its `RLIMIT_DATA` or `RLIMIT_AS`.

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

**Concurrent `Read`s.** That fix left aborts in jobs that read small and large flows concurrently, most of them "cannot allocate memory for
thread-local data". There were four more causes.

- Two threads passed their checks with the same free bytes. A check now reserves its bytes under one lock, until they are allocated. Holding
  the lock itself through the allocation would deadlock with Python's GIL and finalizers, and would stall the I/O thread.
- A thread started whenever the limit left less than a stack, on the guess that it would reuse an earlier one. A concurrent `free` made that guess wrong.
  `Connect` now starts one verifier for the process. Any other thread starts only with a stack and 4 MiB to spare.
- A loaded library's exception state is allocated at a thread's first `throw`, which was that of `std::bad_alloc`. Threads now allocate it at their start.
- The probe of the freed heap could grow the heap up to the limit. It now stops at the first growth. Frames and checksum buffers leave the same margin as objects.

With the script's workload (real processes, a loaded machine, both builds at once for 200 s), 99 of 1,307 jobs of 0.6.0 failed, and 0 of 1,168 with the fix.
The four changes were not measured separately.

**Bookkeeping.** A job whose own allocations had reached the limit was still aborted by the next reply, because the client cannot undo a half-finished step. The library now keeps 4 MiB in reserve.
A `std::new_handler` frees it when an allocation fails on a client's thread or during a submission, and the next request restores it. A reserve from `mmap` failed 7 of 10 runs of the test, because the job's freed memory stayed in `malloc`'s heap.

**What remains.** A thread of the job can take the freed reserve first, and a client can need more than it. An embedded node's other threads do not use it. A private heap would end that, but the C++ API
passes strings and functions that the job's own `operator delete` frees.

**Cost.** A process with a client has one more thread, and 4 MiB less of those limits. Its own `std::new_handler` runs after the library's, or replaces it if it is set later. In Python, a `Read` needs 2 MiB to spare.

**Tests.** `test_reads_continue_after_a_refusal` and `test_retained_lists_of_missing_flows_reach_the_limit` fail without the fix, as does
`test_read_needs_no_memory_for_a_thread_stack`. Scripts: `clients/reads_of_many_small_flows_abort_job` and
`clients/mixed_concurrent_reads_abort_job`. `CApi.SurvivesAnExhaustedHeap` fails without the reserve, and `clients/exhausted_heap_aborts_job` shows what remains.

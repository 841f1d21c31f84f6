# K956: Small `Read`s were refused although the job had freed its memory

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** A job reached its `RLIMIT_DATA` once and freed 250 MiB. 975 of 1,000 `Read`s of 10 KB then got `resource_exhausted` (A26).

**Cause.** The check of K945 used the kernel's counters, which include what `malloc` keeps after a `free`.

**Fix.** Before it refuses a small `Read`, the library tries to allocate the margin. For a cgroup or the host, where that always succeeds,
it adds the free bytes of glibc's heap instead. That branch was not run under a cgroup limit.

**Cost.** Only near the limit: those allocations and a second estimate for each 256 KiB.

**Tests.** `test_small_reads_use_memory_that_the_job_has_freed` fails without the fix. Script: `clients/small_reads_refused_after_free`.

# K544: Concurrent `Read`s of flows up to 1 MiB abort a job at its memory limit

Status: fixed
Severity: crash

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** A job with 200 MiB left under `RLIMIT_DATA` starts eight `Read`s of 256 MiB, and ends with `SIGABRT`
(A26).

**Cause.** Each `Read` checked the memory once for 16 MiB of its own, so eight allocated 128 MiB between two checks.

**Fix.** The interval counts the bytes of all `Read`s of the process. With under 64 MiB left, every frame is checked.

**Cost.** Slower `Read`s that close to the limit.

**Tests.** `test_read_near_the_limit[concurrent_reads]`. Script: `clients/concurrent_reads_abort_job`.

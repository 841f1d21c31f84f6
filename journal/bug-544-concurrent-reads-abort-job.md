# K544: Concurrent `Read`s of flows up to 1 MiB abort a job at its memory limit

Status: open

Severity: crash

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: A job with 200 MiB left under `RLIMIT_DATA` starts eight `Read`s of 256 MiB each. It ends with `SIGABRT`
from `std::bad_alloc`. Each `Read` alone exceeds the limit, so A26 promises `resource_exhausted`, which each gets when
they run in turn.

**Cause**: The daemon interleaves the streams. `FlowAssembler::ChargeChunkBytes` checks once for each 16 MiB of its own
`Read`, with a margin of 32 MiB, so eight `Read`s allocate 128 MiB between two checks. Nothing catches the exception on
the I/O thread.

**Tests**: `clients/concurrent_reads_abort_job`.

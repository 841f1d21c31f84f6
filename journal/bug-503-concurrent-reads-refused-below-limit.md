# K503: A `Read` that fits is refused beside another `Read`, and for good in a child forked during one

Status: open

Severity: other

**Found by** the independent, model-run test of the fixes to Dask, the clients and the commands.

**Symptom**: Under an `RLIMIT_DATA` of 700 MiB, two overlapping `Read`s of 256 MiB fit, but the second gets
`kResourceExhausted` and is told of 92 MiB. A child that was forked during a `Read` and has reconnected is refused
256 MiB with 400 MiB free, although no `Read` runs in it. 0.5.0 serves both. docs/api.md#limits refuses a `Read` only
"if the flows exceed the available memory" (A26), and A20 lets a child reconnect.

**Cause**: The fix of K420. A `MemoryReservation` keeps its full size until `TakeFlows` returns, while the rlimits count
each buffer from its allocation, so the earlier `Read` counts twice. K420 names that as a cost, but the user documents
do not. In a child, `reserved_bytes` keeps the reservations of the parent's threads, which nothing ever subtracts.

**Tests**: `clients/concurrent_reads_refused_below_limit`.

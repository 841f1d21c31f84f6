# Replaying a trace as gathers

## Problem

`total_cpu_us_per_flow` counts the jobs, and a bare UDP fan-in costs only about 60 µs a flow on the test VMs. The
replay of stored coflows cost 190 to 300 µs a flow by itself ([replay-overhead.md](replay-overhead.md)): it records
two events for each flow, and wakes a replay thread and then the client's thread. With that design a benchmark of
gathers would have measured mostly the benchmark.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| What is recorded | An event for each reply; or three or four for each gather | For each gather. The caller still compares every byte, and records flags for wrong bytes and duplicates. A 60 s run on 2,000 hosts has 45 million replies, and 180,000 gathers. |
| Who waits for `ready_us` | A timer thread of the job; or a timer on the client's own loop | The loop, through `Client::RunAt`, which was added for this. A thread would have added two wake-ups to each flow. The timer still adds one, which a job that replies at once does not pay. |
| How a handler learns its reply's size | A request for each shard that carries the size; or a lookup in the trace | The lookup, by the gather's id and the shard's index. Requests for each shard cannot share their bytes in a relay's datagram, so they would change what is measured. |
| How 512 embedded processes get the trace | Each loads it; a forked parent; or a mapped file | A mapped file, which also holds the payload pattern. Loading would take 720 MB in each process for the 60 s run, and the pattern alone 4 GB in all. Forking cannot restart a killed host from a parent that has threads. |
| Where the embedded host's code is | A subcommand of `coflow`; or a program of its own | I wrote the subcommand first. It links the node's shared libraries into every `coflow` command ([cli-start.md](cli-start.md)), and would have run the node with another allocator than `coflowd` and without link-time optimization. It is now `coflow-bench-host`, which takes `coflowd`'s arguments, so the local cluster kills, pauses and restarts it with the same code. |
| A serial handler | A queue in the job; or a handler that blocks | On real nodes it blocks, so the library's own queue is measured. The simulator has no threads, and models that queue. |

## Result

Separate machines, 56 VMs of 4 vCPUs, 448 embedded hosts, commit a3249ec. The process that records and checks used 12 µs
a flow, beside 174 to 190 µs in the hosts' processes. Nearly all of the 12 is periodic: the stall monitor, which is
evidence for the checker, and the exchange between machines. In a profile of one VM, the handler's lookup took 1.4% of
the hosts' samples, the comparison of the bytes 1.0%, and the stamp log 1.2%.

## The gRPC peer

`lab/benchmarks/grpc_replay` runs the same caller and handler code, so the two systems get the same arrivals, sizes
and verification. Where I had to choose, I chose in gRPC's favour:

- Every connection is open before the run. That took 14 to 20 s for 448 hosts, or 200,000 TLS connections.
- Handlers run inline on a completion queue's thread, and the caller has a second thread, so that starting 400 calls
  does not delay the host's replies.
- gRPC's timers have a resolution of 1 ms. A reply that is due within 1 ms leaves at once, so 86% of its flows skip
  the timer wake-up that coflow's pay.
- The C++ library does not hedge, so the caller does, by the rule that worked best for bare UDP.

The first version passed names to gRPC, and on machines without a DNS server no host finished connecting in 3 s. I
did not isolate the cause; it has worked since the peer resolves the names itself and has longer to connect.

# The Java binding

Java programs could only use the gRPC bridge, which took 8 to 13 ms for a query that takes 1 ms in C++. The aims were a binding within 1.2 times of C++ in p50 and CPU time, and that no Java code can cause a use after free.

All figures are from `lab/benchmarks/bindings/compare_bindings.py`: processes on eight CPUs of one machine whose other CPUs were overloaded. A figure is the median of the ratios of alternating rounds. Equal runs differ by up to 0.25, so only the larger steps below are certain.

## Who owns a reply's bytes

| Option | Result |
|---|---|
| A direct buffer that `close` frees | Not built. A slice cannot be invalidated, so it would be a use after free |
| A direct buffer that a `Cleaner` frees | Not built. The collector does not see the native memory, so nothing bounds it |
| Pooled buffers | Not built. A stale buffer would show another reply's bytes |
| `MemorySegment` | It is an incubator module in Java 17 |
| **A copy on the Java heap** | Chosen. It adds about 6 ms of CPU time to a gather of 32 MB |

The binding never takes the address of an application's direct buffer either, because a memory segment can be closed meanwhile. The JVM copies from it. Only a `SharedPayload`, whose buffer is private, is sent without a copy.

The first measurement had Java at 0.76 times the p50 of C++ for 8 replies of 4 MB, embedded. That was a fault of the baseline: glibc returns such replies to the kernel, and faults them in again. With a tuned `malloc`, C++ took 31 ms instead of 53, and Java is at 1.22 to 1.65 times that, which misses the aim.
The copy runs on the thread of the embedded node. Moving it to another thread would shorten the latency but not the CPU time, and has not been tried.

## The cost of small replies

Each cell has the ratios of p50 and of CPU time for 100 shards of 1 KB.

| Design | Daemon | Embedded |
|---|---|---|
| One upcall for each reply, two for each request, and options that JNI reads field by field (commit b71cc868) | 1.30, 1.35 | 1.42, 1.53 |
| Records in a reused direct buffer, replies in batches, and a fixed heap whose pages are touched at the start | 1.10, 1.17 | 1.21, 1.31 |
| A reusable `coflow_buffer` in place of a borrowed reply | 1.13, 1.17 | 1.14, 1.18 |
| The final code, as the median of three runs | 1.17, 1.16 | 1.23, 1.31 |

The changes of the second row were not measured separately. The last two rows have the same code on this path, and show the noise.

After the second row, the JVM had only 8% of a server's samples, although the guess was that it caused the whole gap. The rest was in `CallTable::Erase` and `free`. An embedded node copies a borrowed reply, because it may pin a larger owner, whereas the baseline shared one buffer.
Hence `coflow_create_buffer`, whose contract is that the owner is no larger than the bytes.

Replies from arrays cost 1.53 times the CPU time, embedded, with three allocations for each. A copy on the stack and `coflow_reply` need one, and gave 1.23 to 1.57 in four runs. C++ pays 1.05 to 1.21 when it copies its replies too.

## Handles

- `close` first calls `coflow_shut_down_client`, which ends the calls of other threads, and frees the client when those have returned. It runs on a thread of its own, so a handler that calls it still drains gracefully.
- A request that is the parent of a starting gather is retained, not locked. The gather's callback can answer the parent before the start returns, and a lock would deadlock there.
- Cancel callbacks run on a Java thread. A native answer waits for a running native cancel callback, so an application's lock in both would deadlock.
- `System.exit` in a handler never returns, so a shutdown hook that called `close` hung the JVM. During an exit, `close` now waits at most 11 s.

## The soak

`tests/java/Soak.java` ran four times for 10 minutes, two of them with `-Xcheck:jni`. Each run had at least 470,000 complete gathers, 370 restarts of daemons and 13,000 closes from callbacks or handlers. None had a crash, a hang, a wrong byte or a JNI warning. The Java heap stayed at 2.3 MiB, and the global references at 48.

The first two runs limited the growth of the resident size to 64 MiB, and one of them failed with 69 MiB. That size includes fragmentation and the JVM's code, so the soak now limits the growth of `malloc`'s bytes in use, to 16 MiB. Both later runs passed: they ended at 57 MB after `close`, where an idle JVM has 53 MB.
A separate run with 1,600 connections and 160 embedded nodes, each of which served and gathered, changed that figure by less than 0.2 MB.

While the soak's four long-lived clients were open, the bytes in use grew from 71 MB to about 91 MB, which the check after `close` could not see. [Bounded caches](memory-of-open-clients.md) cause that, and the soak now limits it too.

After the fixes of K1811 to K1824, the soak also stops services from handlers, consumers and cancel callbacks. Five minutes with a heap of 96 MiB had 84,000 complete gathers, 10,000 cancellations, 1,600 stops and 1,600 closes
from callbacks, and 177 restarts. `FullHeapSoak` fills a heap of 32 MiB again and again; five minutes had 46,000 verified replies and 431 failed gathers. Neither had a crash, a hang, a wrong byte or a leak.
An earlier run of the second led to [K2150](bugs/bug-2150-java-full-heap-keeps-worker.md).

## Lucene

Equal scores need a phase before the top hits, which sums the term statistics of all shards. With each shard's own statistics, all three tests of the example fail. Fuzzy queries are off, because each shard would expand them to other terms.

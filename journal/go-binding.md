# The Go binding

## Problem

Go programs could gather only through the gRPC bridge. The targets for a binding were 1.5 times the p50 and the CPU time of C++, and half of those of direct gRPC, for 100 replies of 1 KB and for 8 of 4 MB.
No use after free may be possible from Go. Debian 12 has Go 1.19, which has neither `runtime.Pinner` nor `context.AfterFunc`.

All figures come from `lab/benchmarks/bindings`: processes on 8 CPUs of a machine that also ran builds, a caller and four servers, and handlers that do nothing. Ratios are to C++ in the same run, and single rounds vary by about 20%.
[docs/go.md](../docs/go.md#performance) has the final figures.

## Where handlers run

The table has the CPU time of all processes for 100 replies of 1 KB, with the p50 in parentheses. Each option is one change to the first row.

| Option | Embedded | Through `coflowd` |
|---|---|---|
| The library's thread enters Go for each request and runs the handler. Further handlers at the same time get goroutines | 2.32 (1.97) | 1.82 (1.03) |
| Every handler gets a goroutine | 5.57 (3.18) | 2.64 (1.08) |
| `runtime.Gosched` every 5 ms; see below | 2.07 (1.70) | 1.72 (1.05) |
| `GOGC=400` | 2.18 (1.74) | 1.75 (0.99) |
| Go 1.26 | 1.83 (1.48) | 1.52 (1.00) |
| The first row again, in a second run | 2.41 (2.16) | 1.83 (1.42) |
| **One entry for a burst, with `coflow_take_next_request`**, in that run | 2.06 (1.76) | 1.67 (1.28) |

In the first run the baseline's p50 through `coflowd` was 1.6 ms, against 0.7 to 1.0 ms later, so those latency ratios say little.

A goroutine for each handler is the usual design, and the simplest. But each reply then comes from another thread than the event loop's, and wakes it. The first two variants differ by one condition in `startHandler`.
The price of running on a C thread is that `runtime.Goexit` in a handler [costs that thread](bugs/bug-u14-goexit-in-handler-ends-process.md).

The first guess was that copies and allocation would dominate. The profile of the first row, embedded, had these parts of Go's extra 1.9 ms under `perf`:

| Part | Servers | Caller |
|---|---|---|
| The runtime's monitor thread (`sysmon`) | 0.37 ms | 0.11 ms |
| Attaching and detaching a C thread: five system calls for each entry | 0.29 ms | |
| Go code, allocation and collection | 0.20 ms | 0.19 ms |
| The C API, `malloc`, and page faults for copied replies. The baseline shares one buffer | 0.34 ms | 0.13 ms |
| Waking goroutines | 0.04 ms | 0.09 ms |

`coflow_take_next_request` removes the second row, and part of the first. With it, Go 1.19 is within 6% of Go 1.26, which attaches a thread only once.

The monitor polls every 20 µs after each wake-up from idle, and no API controls that. The `Gosched` variant lets it back off, by advancing the scheduler's tick of the processor that the callbacks use.
It was rejected because it depends on the runtime's internals; by the same reasoning it would add polling at low rates, which was not measured. See `lab/experiments/go-yield-in-handler.patch`.

## How replies reach Go

These were chosen by reasoning, not by measurement.

| Option | Objection |
|---|---|
| Call the blocking `coflow_gather` | A context cannot cancel it, and each gather holds a thread |
| Enter Go from each callback | The I/O thread would wait for the collector or for a free processor, and pay five system calls for each reply |
| **The callbacks stay in C, retain the payloads, and write a token to a pipe** | Chosen. A gather that does not stream writes once, or for each 256 KiB, so that copying overlaps the transfer |

A slice of C memory is invisible to the collector, so no finalizer could free it safely. Every payload is therefore copied. For 8 replies of 4 MB that costs the caller 2.3 ms of 43, and about 4 ms more in page faults and collection.

## Close from a handler

`Close` and `StopServing` wait for the handlers, so they must know whether a handler calls them. Go has no goroutine-local state, and a `Close` takes no context. They look for `runHandler` on their own stack.
The alternative was the pair `Close` and `Shutdown` of `net/http`, whose common `defer client.Close()` would have cancelled the running requests, unlike in every other language.

Review found one deadlock that the soak had not: a handler's `StopServing` waited for a callback that a concurrent `Close` had dropped. It has a directed test.

## The gRPC peer

| Tuning, relative to buffers of 256 KiB and the default collector | p50 and CPU, 1 KB | p50 and CPU, 4 MB |
|---|---|---|
| Buffers of 32 KiB, the default | 1.19, 1.20 | 1.01, 1.10 |
| **Buffers of 1 MiB** | 0.96, 0.93 | 0.96, 0.99 |
| `GOGC=400` | 0.89, 0.92 | 0.92, 0.98 |
| **`GOGC=off GOMEMLIMIT=512MiB`** | 0.87, 0.88 | 0.88, 0.97 |

## What missed

- The CPU time for small replies is 1.86 times that of C++ embedded, and 1.58 through `coflowd`.
- Their p50 is 0.52 of gRPC's embedded, and 0.57 through `coflowd`. The CPU time, at 0.26 and 0.32, meets its target.
- For large replies, gRPC has 0.4 of the p50 and no more CPU time. Even C++ with a tuned `malloc` takes 32 ms against gRPC's 18, so the limit is not in the binding: one event loop receives all 32 MB, and gRPC uses a core for each connection.
  The guess that the MTU explains it was wrong: with `mtu = 65000`, Go took 45 ms and C++ 50 ms.
- Go's servers spend about 10 ms of such a gather in page faults, because glibc returns the memory of each copied reply to the kernel. A pool of large buffers in `coflow_reply` was not tried.
  `GLIBC_TUNABLES` that keep such memory shortened the embedded p50 from 42 ms to 35 in Go, and from 47 to 32 in C++. They changed nothing through `coflowd`.

## The soak

`go test -race -run Soak -soak-duration 10m -timeout 20m` ran with `cgocheck=2` and `MALLOC_PERTURB_`. It had 460,000 gathers, of which 345,000 were complete, and 865,000 nested ones.
Meanwhile 523 daemons were killed and 541 terminated, 3,678 handlers and reply callbacks closed their client, and 102,000 handlers panicked. No byte was wrong, and nothing crashed or hung.
The counts of goroutines and descriptors returned to their starting values, and the Go heap grew by 11 KB.

The C heap grew by 1.8 MB, and by 3.6 MB in a second run of 570,000 complete gathers without the race detector. That was steady enough to look like a leak.
Under `heaptrack`, the live C heap of an open client was 1.14 MB after 30 s and 1.28 MB after 110 s. Most of the difference is in two bounded stores: the spare nodes of `Inbox`, of which producers that collide
allocate up to 4,096, and the last 16,384 error messages. `mallinfo2` also counts glibc's thread caches. [The memory of open clients](memory-of-open-clients.md) has the plateau, and the check of an embedded node that stays open.

After the fix of K1821, the soak also stops and registers services from handlers and `OnReply`, cancels from `OnReply`, and limits the Go heap to 32 MiB. Five minutes under the race detector had 61,000 complete gathers,
9,500 cancellations, 6,000 such stops and 445 restarts, without a crash, a hang, a wrong byte or a leak.

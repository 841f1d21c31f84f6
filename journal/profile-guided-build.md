# A profile-guided build, and what is left of a cold call

## Problem

A flow took 2.1 times the CPU time of bare UDP, and the target was 1.6. On 2,000 hosts the machines are near their CPU limit. [Earlier work](working-set.md) had found a flat profile, and had rejected
profile-guided optimization for the time that it adds to a build.

## What a call does

Processes on one 32-vCPU AMD EPYC VM without hardware counters, at c5f705a5. The counts are from `perf stat` on 16 hosts of `gather_probe` that only serve, among 200, beside compilers.

| For each call | Embedded | `coflowd` | Its job |
|---|---|---|---|
| Context switches | 1.2 | 2.1 | 1.0 |
| System calls | 5.5 | 5.5 | 3.7 |
| Of those, `timerfd_settime`; reads of the thread's CPU time | 0.11; 0.23 | 0.19; 0.45 | 0.20; 0 |
| Page faults, while the heap still grows | 0.08 | 0.10 | 0.03 |

So few wake-ups are needless. The times are from `perf record` on 400 hosts that all lead, with 200 gathers a second on 22 CPUs, in µs a flow.

| | Embedded | `coflowd` | Its job |
|---|---|---|---|
| Total | 108 | 165 | 45 |
| The kernel | 57 | 78 | 20 |
| Of that, with interrupts disabled: mostly waking an idle vCPU, and the switch | 19 | 35 | 12 |
| coflow's own code | 34 | 67 | 12 |
| Of that, the prefetch of the working set | 7 | 10 | 4 |
| The C and C++ libraries, the cipher and the checksum | 17 | 20 | 13 |

Half of coflow's own time is at single loads, and the other half is spread over more than 200 pages of code. The working set is 420 lines in 60 pages, and a prefetch of one line in each page has a third to three quarters of its gain.

## Method

Variants shared one cluster of about 400 hosts on an idle VM, each with its own share of the hosts, its own `libcoflow` and its own `coflowd`. It ran 400 gathers a second embedded, and 300 through `coflowd`.
Each cell has three runs on different seeds: the change in the CPU time of a variant's hosts, against the ordinary Release build. Differences under 1% are noise.

| Variant | Embedded | Through `coflowd` | Kept |
|---|---|---|---|
| The [small changes](#what-failed) alone | -0.8, -0.7, -0.8 | -0.5, -2.2, -1.8 | No |
| Those, with `-fprofile-use -fprofile-partial-training` | -9.7, -10.1, -9.9 | -10.5, -11.1, -11.1 | |
| That, without the passes that copy code: 4.9 MB of code, not 6.2 | -10.0, -9.7, -10.4 | -11.1, -11.6, -12.4 | The options |
| That, with untrained code optimized for size | -10.1, -10.0, -10.3 | -10.9, -11.8, -12.6 | No: recovery and repair are not trained |
| That, trained only on small gathers | -10.7, -10.2, -11.0 | -10.7, -12.2, -13.3 | No |
| **A second series: the kept options and training** | **-8.1, -8.1, -9.6** | **-10.6, -8.9, -10.3** | Yes |
| That, with `-fno-plt` and without alignment of code | -9.1, -8.9, -8.9 | -10.8, -10.2, -11.2 | No |
| That, with three times the inlining limits | -8.4, -9.7, -10.7 | -10.4, -10.4, -11.0 | No: 13% more code |
| That, with fewer hot blocks, and functions in the order of their first run | -7.5, -7.2, -8.3 | -9.5, -8.5, -10.4 | No |
| That, with `-fno-plt`, TLS descriptors and no vectorization | -9.0, -7.7, -8.5 | -10.5, -8.5, -10.1 | No |

The first series had the first five small changes, and the second had the fourth to the sixth. Without the profile, they explain about one point of each gain.

## Decision

`make build` and `make deb` run [train.sh](../packaging/profile/train.sh). It builds instrumented programs, runs a fixed amount of traffic on 24 local hosts for about 10 s, and compiles again.
The traffic has small, large and concurrent gathers, slow hosts and stored coflows, because a branch that never ran is moved out of its function.

| Option | Verdict |
|---|---|
| Profiles in the repository | They are binary, and go stale with every commit. GCC also names them by object file, which a new source changes in a unity build |
| Training in the simulator | It is deterministic, but runs neither the link nor the client |
| Training on `coflow bench` | It needs the CLI and the lab's libraries in the instrumented build too. It saved [2% to 7%](working-set.md) |
| **A trainer on the public API** | Chosen |

- **A stale profile is safe.** GCC ignores the profile of a function whose control flow has changed. `make build` trains again when a checksum of the sources changes.
- **A failed training gives an ordinary build** and a warning, as in a sandbox without loopback. `make check-install` fails in that case.
- **The binaries are not reproducible bit for bit,** because the counts depend on timing. `PROFILE=OFF` gives the earlier build.
- **The libraries are compiled twice.** File by file, the instrumented build alone took 345 s on 32 cores. So the packages are now unity builds, and `make check-includes` compiles each source by itself without optimization.
- **A new directory's `make test`, and so CI's suites, use no profile.** `make check-install` runs the optimized programs. The Python wheel has no profile either.

## What failed

I expected 13 µs from removing or overlapping the largest cache misses. The total hardly changed. Probably the stall only moves to the next fence or page walk.
[The patch](../lab/experiments/fewer-cache-misses.patch) has the first four.

| Change | By itself |
|---|---|
| A prefetch of the sender's key and `Peer` before the decryption | +0.8%, +1.1%, +1.7% embedded; +0.5% to +0.8% through `coflowd` |
| A pool of blocks by size class for payloads, where glibc took 4.5 µs | -0.6% to -0.8% embedded; nothing beside tcmalloc |
| A hash of host ids without collisions, so that a prefetch finds the entry | Not resolved |
| No query of the store's health in a busy loop, which had 2 µs of samples | Not resolved |
| One pass over the working set, with one line of each page first | -1%, in single runs beside compilers |
| A fifth of the reads of the thread's CPU time | Not resolved |
| `prefetchw`, `prefetcht1`, or no prefetch when the daemon wakes for an answer | -1% to +3%, in single runs beside compilers |

One finding was large. On an overloaded cluster, `ThresholdTable::Poll` scanned its table and grew four vectors at nearly every wake-up, and the allocator had 18% of a shard's samples. The table now keeps its lists.

## Result: the target is missed

`compare_probes.py --rate 267 --duration-s 4` on 22 CPUs, seeds 11 to 13, in turn and with other work on the VM's other CPUs. *After* is the package, which also has that day's changes to the lead's path.

| µs a flow | Bare UDP | 0.7.0 | After |
|---|---|---|---|
| Embedded | 42, 47, 47 | 103, 158 (a disturbed run), 117 | 93, 97, 95 |
| Through `coflowd`, side by side at 170 gathers a second, under growing noise | | 191, 251, 307 | 175, 227, 283 |

So a flow takes 2.0 to 2.2 times the CPU time of bare UDP, where 0.7.0 took 2.5 in these runs.

## What stands in the way

The target allows about 80 µs where bare UDP takes 50. The kernel alone takes 57, and the libraries 17, which leaves 6 for code that takes about 25 with the profile.
[A prototype](run-to-completion.md) without the client, authorization, quotas and plans reached 1.5 times bare UDP.

Through `coflowd`, the three wake-ups cost 47 µs in the kernel before any code runs. Only a job that sends its own reply, or one that shares the daemon's CPU, would remove one; [both were rejected](daemon-exchange.md).

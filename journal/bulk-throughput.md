# One bulk flow

## Problem

One flow between two unshaped daemons should reach 9.5 Gbit/s, with no more CPU per byte than TCP with
TLS writing the same synced file. All figures are from processes on one machine: a 32-core AMD EPYC VM,
ext4, a 2 GiB file, CPU of both daemons and the client.

## Roofline

An estimate from separate measurements. The link needs 0.6 to 0.8 ns a byte for both sides
([io-threads.md](io-threads.md)). The source is read twice, because its checksum precedes its bytes, at
about 0.3 ns each: 1.2 to 1.4 ns before hashing and storing. The disk wrote 1.4 GB/s (11 Gbit/s) with
`dd oflag=direct`, at 2 and at 8 MiB a call.

## Changes

One run each at a load average of 10 to 20, so small differences mean nothing.

| Version | Gbit/s | ns per byte |
|---|---|---|
| Before | 4.8 | 4.2 |
| 1. `memmove` for payload copies | 6.6 | 3.0 |
| 2. `O_DIRECT` beyond 64 MiB, XXH3 with run-time dispatch, four threads for the source's checksum | 8.2 | 2.7 |
| 2, `io_threads = 0` | 4.9 | 2.9 |
| 2, glibc with high trim and mmap thresholds | 6.4 | 2.9 |
| 2, mimalloc / tcmalloc | 7.6 / 7.2 | 2.9 / 2.7 |
| 2, mimalloc with huge pages | 10.4 | 2.6 |
| 3. tcmalloc with huge pages (higher machine load) | 6.2 | 2.7 |

- The guess was that reassembly was slow from page faults. `perf annotate` showed a loop over single
  bytes: GCC 12 compiles `std::ranges::copy` of a span that way.
- The parts of change 2 were not timed separately. The blob thread's system time fell from 1.25 to 0.37 s.
- Nothing is sent until the client has the checksum, so that pass counts in full against the rate.

## Result

`bench/peers/compare_loopback.py --repeats 1 tls` on an otherwise idle VM, the commits alternating.

| | Gbit/s | ns per byte |
|---|---|---|
| Baseline, 34b8a69 | 4.51, 3.38, 3.65 | 4.82, 4.97, 4.88 |
| All changes, 0ff1772 | 10.01, 10.25, 11.73 | 2.45, 2.33, 2.15 |
| TLS, beside 0ff1772 | 6.70, 6.74, 6.42 | 2.01, 1.96, 2.06 |
| TLS, beside the baseline | 2.44, 6.47, 7.06 | 3.90, 2.11, 1.85 |

The rate is met; the CPU per byte is 4% to 22% above TLS's. The second read of the source is the next
cost to remove: a checksum that follows the bytes would do it, but an attempt is identified by its checksum.

## Prefetching

A profile put a quarter of the CPU time in stalls after copies: the destination's cache lines were in
memory, or in the core of the thread that had read them last. Each copy now prefetches the next
datagram's destination: in the send batch, in the receive thread's backlog and in reassembly. The event
loop also prefetches its source. Alternating runs at a load average of 17 to 44, in ns per byte:

| Version | Runs |
|---|---|
| No prefetch | 2.35, 2.37, 2.08 |
| The three destinations | 1.82, 1.99, 1.93 |
| Also the source | 1.85, 1.88, 1.95 |
| Later: bbaf7fb | 2.10, 2.07, 1.93 |
| Beside it: all changes | 1.90, 1.75, 1.69 |
| Beside it: TLS | 4.90, 3.56, 3.29 |

TLS suffered far more from the machine's load than coflow did; on the idle machine it needed 1.85 to
2.11. The rate was 7.3 to 8.6 Gbit/s for both versions under that load.

With link-time optimization the gain vanished (2.04 to 2.21, against 1.91 to 2.19 for bbaf7fb): GCC had
removed the calls, because a function of only prefetches has no effect. A compiler fence keeps them.

The threads that checksum a source spent half of their samples waking one another, so each block now
wakes only its successor's thread. That change was not timed apart.

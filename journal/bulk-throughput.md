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

`lab/benchmarks/peers/compare_loopback.py --repeats 1 tls` on an otherwise idle VM, the commits alternating.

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

## Threads that a disk-bound flow does not need

On a busy VM, d8289ca needed 2.11 ns a byte, and 1.50 with `io_threads = 0` at the same rate. The flow
bursts until the receiver's 32 MiB are full. One saturated 10 ms started both threads, and they stayed.

Each byte is read twice from the source, copied into the send batch, encrypted, copied into and out of the
kernel, decrypted, copied into its chunk, and hashed once on each side. Blobs were already written directly.

| Change, each on top of the last | Measured |
|---|---|
| A load of large messages starts a thread only after 500 ms at 97% of a core; the receive thread decrypts into a ring, without a copy or a lock for each datagram | Idle VM, alternating: 1.92, 1.85, 1.80 ns, against 2.61, 2.51, 2.48 for d8289ca and 1.63, 1.82, 1.79 for TLS |
| The event loop hashes each chunk while it is in its cache; jobs of up to 8 MiB | The blob thread fell from 0.21 to 0.15 ns, on another VM. Part of that moved to the loop |
| Chunks gather to 2 MiB; three large messages in a `recvmmsg` instead of 16 | The blob thread fell to 0.07-0.12 ns. Idle VM: 2.27 (the first run), 1.55, 1.62 ns at 7.5, 9.9, 9.9 Gbit/s, against 4.82, 1.71, 1.78 for TLS |

On a slower host, alternating: 1.96, 2.09, 1.81 ns at 8.7, 7.3, 8.3 Gbit/s; d8289ca 2.78, 2.51, 2.21 ns at
8.1, 8.7, 10.2 Gbit/s; TLS 2.04 to 2.40 ns. So where one core cannot carry the flow, the later threads can
cost throughput.

7ee51e7 on an idle VM, alternating: 2.01, 1.67, 1.79 ns at 7.4, 9.3, 9.3 Gbit/s; TLS 5.27, 2.01, 1.75 ns at
1.8, 6.6, 7.5 Gbit/s. The first pair was the VM's first large write. The CPU target is now met by the median,
and the rate on one of three VMs.

Not built: sealing from a mapped source, because a truncated file would raise `SIGBUS`; and decrypting
into the chunk, because the offset is inside the ciphertext. Each copy is about a twentieth of the samples.

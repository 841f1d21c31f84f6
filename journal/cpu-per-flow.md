# CPU per flow

All figures are from processes on one machine, a 32-core AMD EPYC VM. Commit 0ff1772 is "Start the I/O threads of a
saturated daemon at a lower link load" as it was before it was rebased onto later protocol changes.

## The busiest aggregator

`lab/benchmarks/peers/aggregator.py`: 48 senders, and a receiver pinned to 4 cores. Load 1 is 176,000 flows and
about 750 MB a second. Roofline, estimated: 600,000 datagrams at 1.2 µs are 0.7 core, the log is 0.6 to 0.9
([store.md](store.md)), and the single event loop has 5.7 µs for each flow. It needs about 8.

Percent on time at load 0.5, one 3-second run each without warm-up, at a load average of 10 to 40:

| Version | On time |
|---|---|
| At first: the I/O threads hardly ran, and 54% of the datagrams were dropped | 3 |
| Threads start at a tenth of a core, with a larger backlog (and the protocol of 148cdde) | 34 |
| That, with mimalloc / jemalloc / tcmalloc | 44 / 29 / 81 |
| With `memmove` copies, faster XXH3 and reads that refer to the cache: tuned glibc | 55 |
| That, with mimalloc / tcmalloc | 91 / 90 |
| That, with mimalloc and huge pages | 97 |

- The threads waited for a high link load, which a loop that is busy with flows never reads.
- tcmalloc was chosen because a hook lets only a heap above 16 MiB use huge pages. On this VM the first
  touch of one can take milliseconds, so the script warms up for 2 s and reports that phase separately.
- Failed: widening the grant window to twice what arrives between two polls. Load 0.7 still collapsed,
  with far more resend requests. The comparison at a lower load was spoiled by other processes.

0ff1772 on an otherwise idle VM, `--repeats 1 --duration-s 3`, three runs, no violations:

| Options | On time | Receiver's cores |
|---|---|---|
| `--load 0.4` | 866 of 866 each time (99.8% in the warm-up) | 1.8 |
| `--load 0.6` | 75.6%, 82.5%, 90.5% | 2.3-2.4 |
| `--load 0.6 --port-buffer-bytes 1048576` | 87.2%, 99.9%, 99.9% | 2.2-2.5 |
| `--load 1` | 15.4%, 18.2%, 43.1% | 2.4-2.6 |

The target of 99.9% at load 1 is missed. The first limit appears to be one port buffer of grants for each
iteration, the second is the event loop. Its profile is flat, over the many passes through a coflow's
flows, so the next step is several loops, with coflows divided by key. One loop turned out to be
enough; see [busiest-receiver.md](busiest-receiver.md).

## The fan-in of 512 daemons

`coflow bench --trace fanin.csv --hosts 512 --link-mbps 100` on an otherwise idle VM, alternating:

| Commit | `cpu_us_per_flow` | Datagrams per flow | On time |
|---|---|---|---|
| Baseline, 34b8a69 | 372, 395, 374 | 4.65 | 85.3%, 83.5%, 85.3% |
| 0ff1772 | 246, 270, 250 | 3.34 | 92.5%, 91.2%, 92.5% |

That is 0.67 of the baseline, not half, and it includes the protocol's changes between the commits. As an
estimate, three wake-ups of 30 to 65 µs and 3.3 datagrams of 5.3 µs give a roofline of 110 to 210 µs. In a
profile, 44% of the event loops' time was user code with no hot function, 21% `sendmmsg` and 19%
`epoll_pwait2`. A count of wake-ups by cause was spoiled by other processes, and none was removed.
[wake-up-cost.md](wake-up-cost.md) continues from here.

## An idle daemon

With 2,000 hosts in the cluster file and no traffic, a daemon used no CPU in 5 s. Its RSS was 12,360 KiB
with glibc's allocator and 18,680 KiB with tcmalloc. It was not measured with the peers running.

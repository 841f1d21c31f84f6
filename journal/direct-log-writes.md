# Direct writes for a busy log

## Problem

[The busiest receiver](busiest-receiver.md) was not 99.9% on time, and I took the event loop for the
limit. It was the log. With the data directory in tmpfs the same daemon had 99.35% to 99.95%. On ext4 a
sync took 50 to 77 ms, and the event loop waited for a CPU 14% of the time instead of 2%. The log thread
spent half a core in the page cache. Overwriting 1 MiB with `O_DIRECT` and syncing it took 0.4 ms, and 0.05 ms
of CPU.

All figures are from processes on one machine: `lab/benchmarks/peers/aggregator.py` at load 1, on 32-vCPU AMD EPYC
VMs that ran nothing else, with a wrapper that also reads `schedstat` and the daemon's metrics. Each row ran
on another VM, and only the first two alternated. *Steal* is in seconds, summed over the vCPUs.

## Steps

3 s of seed 11; each row is on top of the last.

| Change | On time, % | Steal | Sync, ms | Log thread, cores |
|---|---|---|---|---|
| d8289ca | 82.1, 95.9, 89.8 | 0.2-1.1 | 49-77 | 0.42-0.48 |
| 1. The receive thread decrypts into a ring | 92.9, 88.3, 93.3 | 0.2-1.0 | 61-68 | 0.46-0.54 |
| 2. Direct writes, in pieces of 4 MiB | 67.8, 84.3, 64.5 | 0.2-1.0 | 5-14 | 0.25-0.28 |
| 3. A cache of 192 MiB, and no device reads on the event loop | 88.9, 98.9, 99.7, 94.8, 98.7, 99.1 | 0.3-1.5 | 1-24 | 0.29-0.43 |
| 4. 16 spares, victims 9 rotations old, a ring of 16 MiB | 99.8, 99.9, 100 | 0.3-0.7 | 1 | 0.27-0.29 |
| The same | 93.4, 92.8, 81.4 | 11 | 8-41 | 0.38-0.41 |

- Step 2 made it worse. The page cache had been a second level behind the 64 MiB payload cache. Now an
  evicted flow came from the device, and below 300 MB/s of reads the event loop fetched it itself.
- The parts of steps 3 and 4 were not timed apart. Step 4 cut relocation from 105 to 35 MB.
- The event loop still needs 4.2 to 4.3 µs a flow, and its profile is flat.
- A preempted loop used under 80% of a core, so it never counted as saturated and got no I/O thread (4% on
  time, one run). A socket that a whole iteration cannot empty now starts one too. Not timed apart.
- `SCHED_BATCH` for the store's threads (100, 100, and 97.9 with a steal of 6) and
  `TCMALLOC_RELEASE_RATE=0` (100, 99.9, and 87.1 with 19) were within the noise. Not kept.

The format is unchanged. `DirectFile` copies a frame into an aligned buffer behind the earlier bytes of its
first block, and pads the last block with zeros. A quiet log stays in the page cache, where the sync marker
costs no request to the device.

## Result

`aggregator.py --repeats 1 --duration-s 3 --seed N` for seeds 1 to 3, without violations. Steal includes the
warm-up. The first two rows alternated; the second is the third version of the next table.

| Version | On time, % (steal) |
|---|---|
| d8289ca | 74.6 (2), 68.8 (14), 47.0 (9) |
| Nearly final | 91.4 (8), 89.1 (17), 79.5 (10) |
| 7ee51e7, on another VM | 99.81 (2), 99.71 (7), 99.86 (0.3) |

The target of 99.9% is narrowly missed on these seeds. The runs of the second row sent 0.56 to 0.93 control
datagrams a flow instead of 0.24, for a reason that is not established.

## Longer runs collapse

Four runs of 56 or 70 s had 27% to 45% on time.

| Version | On time, % | Steal | What happened |
|---|---|---|---|
| Step 4, with the page cache used while the payload cache is full | 39; 45 | 242; 6 | In the second, 99.7% for 14 s. Then the reader fell behind and the log grew to 7 GB. It recovered to 90%: the tombstones had been evicted, and compaction read each from the device |
| Small payloads keep half of the cache; always direct; victims under a sixteenth live | 27 | 729 | 99.9% for 13 s, then nothing |
| That, with read-ahead, and the page cache used while evicted payloads are read | 32 | 191 | Never healthy; the log grew to 10 GB |

The last two are spoiled by steal, so the changes in them rest on the first one's metrics and are not
shown to help. The rule of a sixteenth was removed. d8289ca was not run this long.

So about 99.8% holds for 13 s on a quiet host, and is not shown for longer. Once the collapse has
started:

- Missed coflows stay for 10 s, and unread ones until the reader catches up, so the log needs new segments.
  Each is prewritten, which doubles the writes.
- Only grants stopped at 64 MiB of unsynced log. On a fast link many bytes are unscheduled; a sync took up to
  1.6 s, and the RSS reached 1.6 to 2.3 GB. Those bytes are now dropped at 128 MiB.

## The cause: tombstones

Two runs had collapsed after 13 and 14 s, which suggested something that grows. Each coflow leaves a tombstone
of 2 KB and a lead record for 60 s. Every victim's live records move to the active segment, which is a victim
9 rotations (0.4 s) later. So by calculation, at 13 s compaction copied about 50 MB/s, and it would have reached 200. The other
suspect was the host's disk, but 20 GB of direct overwrites kept 1.2 to 2.2 GB/s.

Seed 11, alternating within each pair of rows; percent on time, and in parentheses the steal:

| Version | Length | On time |
|---|---|---|
| 0219495 | 22 s | 31.5 (64), 99.29 (2), 99.52 (1) |
| The same with `retry_period = "3s"` | 22 s | 99.21 (36), 99.94 (1), 99.96 (1) |
| bae7add | 30 s | 40.0 (19), 94.2 (4), 91.0 (2) |
| **A victim waits 9 more rotations for each 64th of its size that it costs, up to 1.5 s** | 30 s | 99.65 (3), 99.64 (4), 99.52 (3) |

By calculation that copies a quarter as much, for up to 1.1 GB of segments. A log of its own for long-lived records would copy
nothing, and by the second row would meet the target; it needs a new disk format, and was not built.

## When to prewrite

A shuffle's log only grows, so no segment is recycled, and prewriting doubled its writes. Only syncs of 4 MiB stopped it, but group commit made them 0.3 to 3 MiB.
`lab/benchmarks/store/flow_sizes.py` on a busy machine, whose disk varied from 1.4 to 2.2 GB/s; one run each. Two copies need twice the payload.

| Prewritten while the mean sync is below | Writes for flows of 16 KiB, and of 256 KiB | Payload, MB/s |
|---|---|---|
| 4 MiB | 4.3, 3.9 | 437, 611 |
| 512 KiB | 3.0, 2.7 | 318, 598 |
| **128 KiB** | 2.3, 2.3 | 746, 624 |

The rest is the 64 KiB of zeros after each frame and a sixteenth of each segment, both of which let a full disk recover. `fallocate` would not write them, but not every file system has it.

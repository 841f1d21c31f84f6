# The memory of retained replies

A shard keeps each reply until its gather's deadline, in case the lead asks again. With long timeouts, a daemon of
0.4.0 was reported to reach 490 MB with a `memory_quota` of 256 MiB, and an embedded shard to keep growing. The node now
counts 1 KiB for each call besides its payload, and evicts finished calls at the quota or at `max_coflow_count`.

`retained_replies_bench` checks that with timeouts of 60 s, 8 calls in each gather and the default quota. These are single
runs of 70 s, with processes on one busy machine. The embedded figures include the caller's client.

| Reply bytes | Replies through `coflowd` | Its RSS at 20 s and 70 s (MiB) | Replies embedded | That process's RSS (MiB) |
|---|---|---|---|---|
| 100 | 1,115,400 | 111, 111 | 723,040 | 121, 122 |
| 3,000 | 656,528 | 307, 307 | 591,392 | 267, 272 |
| 30,000 | 237,480 | 325, 325 | 279,168 | 276, 277 |

The memory stops growing within 20 s. An embedded shard exceeds the quota by at most 25 MiB, including the rest of its
process, and a daemon by 69 MiB. The daemon's excess was not profiled. Its idle size, its spare heap block of 16 MiB and
tcmalloc's size classes, which round 30,000 bytes up by 9%, would explain most of it. Nothing was changed.

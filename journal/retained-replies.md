# The memory of retained replies

## Problem

A shard keeps each reply until its gather's deadline, in case the lead asks again. With long timeouts, a daemon of
0.4.0 reached 490 MB with a `memory_quota_bytes` of 256 MiB, and an embedded shard kept growing.

`retained_replies_bench` shows the resident memory with timeouts of 60 s and the default quota. Each figure is the largest
in one run of 30 s, with processes on one busy machine. The embedded figures include the caller's client.

## Options

The first fix counted 1 KiB for each call besides its payload, and evicted finished calls at the quota. It was measured only
with 8 calls in each gather and replies of at most 30,000 bytes, and seemed to exceed the quota by 27%. Other shapes were worse,
for three reasons. A gather has a demand at the egress port, which one call pays for alone, so a call takes about 1.6 KiB. tcmalloc rounds
33,000 bytes up to 40,960. And a daemon has about 40 MiB besides, with its spare heap block.

The second counts 2 KiB and 1.25 times the payload, and lets sent replies take three quarters of the quota. Unfinished calls may
still take all of it, because refusing one fails a query, while evicting a reply at worst repeats a handler.

| Reply bytes | Calls in a gather | `coflowd`, first, MiB | Second | Embedded, first | Second |
|---|---|---|---|---|---|
| 100 | 1 | 111 | 61 | 124 | 65 |
| 3,000 | 8 | 307 | 155 | 271 | 149 |
| 3,000 | 1 | 340 | 171 | 297 | 161 |
| 33,000 | 1 | 354 | 225 | 281 | 177 |
| 1,100,000 | 1 | 298 | 174 | 324 | 252 |

The two halves of the second design were not measured apart. By the figures above, the accounting alone would leave the process
40 MiB above the quota. Asking the allocator for each block's size was not built, because the core would then decide
differently in the simulator. The cost is that a host retains 60% as many bytes of replies: at 375 calls a second of 50 KB,
8 s of them.

## Borrowed replies

An embedded node used to retain the reply's `Buffer`, and so its whole owner: 10 bytes borrowed from 1 MiB counted as 10 bytes. The
same holds for a reply of a nested gather that a handler passes on, which is a slice of a shared block. A payload now says whether
it may be part of a larger owner, and an embedded node copies such a reply when it takes it. A string or vector that fills its
capacity is still not copied, and neither are bytes without an owner.

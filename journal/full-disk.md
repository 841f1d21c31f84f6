# Recovering from a full disk

## Problem

A busy log that filled its disk never recovered: releases did not return, and the disk stayed full
of dead segments. The reproduction is `coflow bench` with 5 hosts whose data directories share one
tmpfs, and 4,500 fan-in coflows of 1-600 KB flows at 190 MB/s, all released at once. No faults.

The first four causes each have a test in `tests/store/full_disk_test.cc` that failed before.

| Cause | Change |
|---|---|
| One frame took every queued drop and record without a payload, and could exceed the reserve | A frame is bounded by the allocated bytes. A group that lies wholly in retired segments needs no drop entry |
| A segment with any live payload was never retired, and every tombstone has one | Any segment is retired whose live records fit, cheapest first |
| Drops that freed nothing used up the reserve, one frame each | Only frames that retire a segment or delete a blob use it |
| Retired files were deleted, and the backlog or another process took the space | One retired file becomes the next segment |
| Compaction concentrates tombstones: a trace showed 230 KiB in one segment, against 214 KiB allocated | The reserve is 1/16 of the largest segment, held in the next segment, or else in the active one |
| The retry wrote the whole backlog or nothing: 3.3 MB against 2 MB allocated, while 4 MB of live flows were not released | The retry writes the prefix that fits |
| A dead active segment had 2 MiB allocated, and the next one 52 KiB, for 900 KiB of live records | The sealed segment is truncated, and the next one extends into that space |

## Wrong guesses

- The first version fixed only the first four causes. It passed 500 seeds of the random test and
  the 120 MB tmpfs, and still wedged on 60 MB. Traces of real daemons showed the last three.
- A retired file was deleted if a preparation from an empty file was in flight, which then failed.
  The test with another process that takes all freed space found it.
- A larger run of zeros after every frame was rejected without a measurement: it would add up to
  2 MiB of writes to each frame of a segment that is not prewritten.

## Results

Processes on one shared machine, seed 915. Each entry is one run: coflows on time of 4,500, and in
parentheses the violations of P4 (requests that never ended). The runs of the last two columns were
concurrent with one another and with tests. The changes were not measured one by one.

| tmpfs | Before | First four causes | First six | All seven |
|---|---|---|---|---|
| 30 MB | | | 697 (3,454) | 2,556 (265) |
| 45 MB | | | 4,031 (0) | 4,078 (0) |
| 60 to 62 MB | 261 (4,241) | 971 (3,369); 4,033 (0) | 1,783 (2,495) | 3,683 (0); 3,394 (748); 4,138 (0) |
| 90 MB | | | | 4,332 (0) |
| 120 MB | 410 (4,092); 386 (4,115) | 4,425 (0); 4,431 (0) | 4,406 (0) | 4,424 (0) |
| 200 MB, 400 MB | 4,500 (0) | 4,500 (0) | | |

Eight more concurrent runs of the final code with tracing, on 30, 61, 62, 93, 94, 95, 125 and 126 MB,
had no violation.

Of 30 seeds of `RandomFullDiskTest.EverythingBecomesDurable`, 26 failed before and none does now.

## What remained

[K17](bugs/bug-017-small-full-disk.md) has the cause and the fix of the following.

A disk smaller than two segments of 32 MiB can still wedge at this write rate: 2 of 8 runs on 30 to
62 MB, and none of 7 on 90 MB or more. No trace of the final code caught it. In earlier traces, each
segment held more tombstones and unreleased flows than the reserve, and the backlog did not fit
either. Limiting the segment size by the free space is the next thing to try; `FileSystem` does not
report it.

## Copy-on-write file systems

The reserve assumes that overwriting allocated bytes needs no free space. On btrfs it does. After another
process had filled a 256 MiB btrfs image, 0.3.0 failed `test_releases_free_a_disk_that_another_process_filled`,
which it passes on ext4.

The daemon now sets `FS_NOCOW_FL` on its directory, so new files are overwritten in place, and the test
passes with flows in the log and in blobs. btrfs then keeps no checksums of those files; the log and the
flows have their own. The flag cannot be added to a file that has data, so segments that existed at the
start are deleted when they retire, and not recycled.

A ballast file that is deleted on `ENOSPC` was not built: the other process can take the freed space first.
It is the remaining option for ZFS, which has no such flag and was not tested.

# The store

## Problem

Every coflow waits for one sync on each receiver. The busiest host appends 176,000 flows and 680 MB
a second and drops nearly all of it within milliseconds, while tombstones live for a minute and some
data for hours. Up to 2,000 daemons share one disk, and the simulator must run the same code.

All figures are from one process on one machine (a 32-core VM, ext4 on a virtual disk) that was
compiling other code at a load average of 14 to 35. They rank the options; they are not limits.
Commands: `store_bench DIRECTORY` and `lab/benchmarks/store/sqlite_commit.py DIRECTORY`.

## How to commit

Median microseconds of 200 commits, in two runs.

| Method | 4 KiB | 128 KiB | 1 MiB |
|---|---|---|---|
| Append, `fdatasync` | 359, 231 | 503, 387 | 1100, 1140 |
| `fallocate`, `fdatasync` | 346, 199 | 338, 280 | 830, 815 |
| Prewritten, `fdatasync` (chosen) | 215, 119 | 331, 182 | 626, 618 |
| Prewritten, `O_DSYNC` | 232, 108 | 270, 337 | 695, 555 |
| Prewritten, `O_DIRECT` and `O_DSYNC` | 193, 120 | 180, 159 | 568, 476 |
| SQLite, WAL, `synchronous=FULL`, from Python | 485, 321 | 684, 618 | 3934, 2929 |
| The store, first `Append` to durable | 424, 129 | 376, 436 | 1521, 1203 |

Prewriting saves a third to a half of an appending commit; `fallocate` gains little for small
commits. `O_DIRECT` is faster still at 128 KiB and above. It was not chosen because it needs aligned
copies and padded frames, and makes every read of an evicted payload go to the device. It is the
next thing to try. RocksDB was not measured.

At 1 MiB the store takes twice as long as the raw calls. The benchmark appends the batch at once, so
the early write at 256 KiB only splits it into two jobs with a thread round trip between them. The
early write is meant for flows that arrive over milliseconds; its gain there is not measured.

Sustained, with 4,000-byte flows in coflows of 100 and a tombstone each: 222,000, 190,000 and
199,000 flows/s (761 to 887 MB/s, 0.6 to 0.9 cores, 160 MiB on disk). At load average 35, directly
after a 2 GiB blob run: 98,000, 206,000 and 82,000.

## Blobs

The first version wrote through the page cache with `sync_file_range` after each write and a sync
every 28 MiB. The guess was that the copy or the hash would limit it. Wrong: `perf` put about six
times more samples in the kernel's initialization of newly allocated pages than in the hash.
Evicting synced pages lets the kernel reuse them. A 2 GiB blob, alternating runs:

| Version | MB/s | Cores |
|---|---|---|
| Pages stay cached | 304, 356, 391 | 0.87 to 0.96 |
| `POSIX_FADV_DONTNEED` after each sync | 1205, 1712, 1129 | 0.67 to 0.90 |

The first version reached 498 to 746 MB/s at a lower load. The cost of eviction is that a reader
gets everything beyond a blob's first 64 MiB from the device.

## Decided by reasoning, not measured

- **Retire any segment, not only the oldest.** Oldest-first needs no segment table and no copying of
  drop entries. But one long-lived flow in the oldest segment blocks all reclamation on a full disk,
  where it cannot be relocated.
- **A live record costs 1 KiB in the compaction rule.** By bytes alone, a minute of tombstones would
  be copied again every few rotations.
- **A sync marker after each sync.** Without it, damage to the last commit cannot be told from a
  torn write. It costs one 56-byte buffered write.
- **Frame numbers instead of chained checksums.** After a crash, an identical rewritten frame (a
  marker, for example) would make the stale frame behind it valid again.
- **Failed syncs.** The log keeps changes in memory until they are synced and writes them again. A
  blob would need 28 MiB of memory for that, so it is declared lost and sent again.

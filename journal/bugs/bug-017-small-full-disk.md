# K17: The log on a small full disk blocked for good

Status: fixed

**Found by** the project; see [full-disk.md](../full-disk.md).

**Symptom** The log blocked in 2 of 8 runs.

**Cause** Segments outgrew the reserve that their retirement needs.

**Fix** A test of the store with the same kind of load blocked the log for 9 of 200 seeds, despite the earlier limit on
the size of segments. They grew to 9 MB against a limit of 1 MiB: one frame took up to 8 MiB, and the log never rotated
while the disk was full. The reserve was still computed from the limit. Now a frame takes at most half of the limit, the
reserve follows the real sizes, a next segment that is too small is extended, and the log then rotates to it. No seed blocks.

**What failed** With only the larger reserve, the whole log became one segment with too many live records.

**Cost** On a file system under 512 MiB, a backlog takes more frames.

**Tests** `SmallDiskTest`. The original load of five daemons on one tmpfs was not run again.

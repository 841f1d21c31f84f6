# K722: With `TMPDIR` on tmpfs, the `Send` of a large FUSE file gets the job killed

Status: open
Severity: crash

**Found by** the independent, model-run test of the store.

**Symptom.** A15. `coflow send` with a memory limit of 200 MiB is killed while it opens a file of 300 MiB on FUSE. It
sends the same file from another file system.

**Cause.** Since the fix of K138, the client copies the whole source to `$TMPDIR`. `SpoolAllocator::CreateFile` checks
only the free space there, but the pages of tmpfs are charged to the job's cgroup and cannot be reclaimed.

**Tests.** `store/fuse_source_fills_memory_limit`.

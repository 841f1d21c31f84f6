# K722: With `TMPDIR` on tmpfs, the `Send` of a large FUSE file gets the job killed

Status: fixed
Severity: crash

**Found by** the independent, model-run test of the store.

**Symptom.** `coflow send` with a memory limit of 200 MiB is killed while it opens a file of 300 MiB on FUSE.

**Cause.** The copy of K138 was checked only against the free space, but the pages of tmpfs are charged to the job.

**Fix.** On tmpfs, the job's available memory also limits the copies.

**Cost.** Such a source is passed as it is.

**Tests.** `SpoolMemoryDeathTest.TmpfsIsLimitedByTheAvailableMemory` fails without the fix; it needs 1 GiB in `/dev/shm`. Script: `store/fuse_source_fills_memory_limit`.

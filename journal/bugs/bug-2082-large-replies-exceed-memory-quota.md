# K2082: A lead of large replies can exceed its memory quota by more than the documented overhead

Status: fixed
Severity: other

**Found by** a run of the reproductions at commit 14bfa853. The independent, model-run test of large replies had also seen a lead with twice the peak memory of 0.7.0.

**Symptom** With a quota of 64 MiB, a daemon that was both a shard and a lead of 8 MB replies grew by 106, 90, 74 and 66 MiB in four runs. The limit is 104.

**Cause** A caller that falls behind could leave 64 MiB of replies unread, whatever the quota. With a caller that pauses, the daemon grew by 130 and 134 MiB.

**Fix** That limit now [follows the quota](bug-1803-paused-callers-exhaust-daemon-memory.md), and is 21 MiB in this case. The daemon then grew by 68 and 80 MiB.

**Tests** `gather/roles_exceed_memory_quota`, and `gather/slow_caller_exceeds_memory_quota`, in which the caller pauses.

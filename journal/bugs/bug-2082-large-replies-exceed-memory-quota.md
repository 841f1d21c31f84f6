# K2082: A lead of large replies can exceed its memory quota by more than the documented overhead

Status: open
Severity: other

**Found by** a run of the reproductions at commit 14bfa853. The independent, model-run test of large replies had also seen a lead with twice the peak memory of 0.7.0.

**Symptom** With a quota of 64 MiB, a daemon that was both a shard and a lead of 8 MB replies grew by 106, 90, 74 and 66 MiB in four runs. The limit is 104.

**Cause** It is not diagnosed, and the script was not compared with 0.7.0. [Streamed replies](../large-replies.md) have one buffer each, which may be the reason.

**What remains** No fix has been tried.

**Tests** `gather/roles_exceed_memory_quota`, which failed in the most loaded of those runs.

# K2080: A path that loses a fifth of its packets is not always left

Status: open
Severity: other (regression)

**Found by** a run of the reproductions at commit 14bfa853.

**Symptom** After three failed paths have been left, the lossy one still dropped 768 and 885 packets in two of four runs on a loaded machine. With 0.7.0 it dropped none in five runs.

**Cause** It is not diagnosed. The [limits on port probes](../probe-intervals.md), or the [later rounds of a search](../stored-flow-cost.md#wide-coflows-on-slow-machines), may postpone the test.

**What remains** No fix has been tried.

**Tests** `network/ecmp_black_hole_is_never_left`, which fails in about half of its runs.

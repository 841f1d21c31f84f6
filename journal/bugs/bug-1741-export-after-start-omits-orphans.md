# K1741: After a start, `orphans export` omits most orphans, and `prune --all` erases them

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the operator's procedures.

**Symptom.** A holder starts with a receiver already in `removed_host_ids`. Of 5,000 last copies, up to 1,536 were erased unexported.

**Cause.** Only a reload applied removals. After a start, heartbeats marked 256 coflows each.

**Fix.** A start runs the code of a reload, and the commands wait for [the review of copies](../orphan-review.md).

**Tests.** `OrphanTest.StartAppliesARemovalToEveryCopy`. Script: `operations/export_after_start_omits_orphans`.

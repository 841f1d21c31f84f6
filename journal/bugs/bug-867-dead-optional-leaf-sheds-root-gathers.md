# K867: One dead optional leaf gets most queries of a two-tier search shed

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** R7, B14: while one leaf that no gather requires was down, 85% of the root gathers were shed.

**Cause.** An aggregator waits for the leaf until its nested deadline, and the root's controller took that time for a queue.

**Fix.** A Reply reports for how long a nested gather waited after it had its required replies, and the lead subtracts that from
its sample. This needs a gather that the node knows as nested: one client both serves the parent and starts it.

**Cost.** Up to 4 bytes in such a Reply. Hosts of 0.5.0 ignore the field.

**Tests.** `GatherIsolationTest.DeadOptionalLeafShedsNoRootGather`, which failed without the fix. Script:
`gather/dead_optional_leaf_sheds_root_gathers`.

# K48: a recovered flow counts as repaired before its sync

Status: fixed

**Found by** the independent, model-run test of the store.

**Symptom.** All gauges were 0 while the receiver could not write a flow.

**Cause.** The repair ended when the record was appended.

**Fix.** `unrepaired_flows` counts the flow until the record is durable. A holder's confirmation now also checks that
the copy still exists after its sync.

**Cost.** None.

**Tests.** `RebuildTest.RecoveredFlowCountsAsUnrepairedUntilItsSync`,
`tests/reproductions/store/repair_is_counted_before_its_sync.py`.

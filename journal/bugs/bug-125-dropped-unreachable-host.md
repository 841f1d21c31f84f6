# K125: `unreachable_host` was dropped

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: After the `at_risk` of a standby thread, a watcher never learned of a lost receiver.

**Cause**: The update was taken for a repetition.

**Fix**: An update that names a host is always delivered.

**Cost**: None.

**Tests**: `StandbyNotifierTest.DeliversAnUnreachableHostAfterItsOwnNotice`.

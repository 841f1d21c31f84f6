# K301: An upgrade after a partial rollback discards flows

Status: open

**Found by** the independent, model-run test of operations.

**Symptom.** After an upgrade from 0.3.0 is rolled back on all hosts but one, the next upgrade discards the
flows that were received in between.

**Cause.** The remaining replica has a real watermark, so the owner's records of 0.3.0 count as an old disk
and are not converted.

**Fix.** None was attempted. Converting them anyway would undo releases after the restore of a backup of
0.3.0, which leaves the same state. A fix needs a lasting record of the converted keys.

**Cost.** None.

**Tests.** `tests/reproductions/operations/second_upgrade_discards_flows.py`.

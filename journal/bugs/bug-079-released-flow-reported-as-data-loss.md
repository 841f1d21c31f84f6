# K79: After an old disk, a released flow was reported as `data_loss`

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom**: Nothing was lost: the flow had been released, and the record of the release had expired.

**Cause**: The old disk's flows made a holding without a manifest, which `Read` took for a lost manifest.

**Fix**: A holding that was never sealed is no record, so the `Read` fails with `outcome_unknown`, as without a holding.

**Tests**: `OutcomeTest.ReleasedFlowOnAnOldDiskIsNotReportedAsLost`. Scripts:
`tests/reproductions/history/released_flow_reported_as_data_loss.py`.

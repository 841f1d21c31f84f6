# K134: A `Read` failed with `unavailable` while its flows only waited behind other repairs

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom**: A receiver with an empty disk fetched 300 coflows. Every host responded, and some `Read`s failed after 10
s.

**Cause**: Only bytes of the same coflow counted as progress.

**Fix**: Bytes of any flow that the same host returns count too.

**Tests**: `ReadDuringRepairTest.WaitsWhileItsHolderReturnsOtherFlows`. Scripts:
`tests/reproductions/history/read_fails_behind_other_repairs.py`.

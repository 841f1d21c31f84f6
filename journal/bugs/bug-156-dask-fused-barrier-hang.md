# K156: An array of one output never finishes

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom.** An array of one output never finishes, in `tests/reproductions/connectors/dask_fused_barrier_hang.py`.

**Cause.** Dask fused the barrier, so the coordinator did not find its key.

**Fix.** The barrier blocks fusion.

**Cost.** None.

**Tests.** `test_array_of_one_output_partition`, which fails without the fix.

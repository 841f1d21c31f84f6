# K58: A lost worker mixes two computations

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom.** A lost worker mixes two computations, in `tests/reproductions/connectors/dask_mixed_computations.py`.

**Cause.** Dask released the barrier before the plugin heard of the loss, so finished outputs of the old run stayed.

**Fix.** Each split reports a digest of its rows. If a new run's digest differs, the barrier releases every later task, and waits until no worker still runs one, because Dask would adopt its old result. If an output's future was already dropped, it raises `DataLossError`. A value that the client fetched from a future that it still holds cannot be recalled.

**Cost.** Each input is hashed once; not measured. A changed input repeats all later tasks.

**Tests.** `test_finished_outputs_are_not_combined_with_those_of_a_changed_input`, which fails without the fix.

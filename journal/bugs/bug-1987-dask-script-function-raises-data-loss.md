# K1987: A column of a script's function raises `DataLossError` after a worker's loss

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes for the connectors.

**Symptom.** D5. A deterministic input had a column with a function of the job's script, which reads a global set of strings. After the client had consumed half of the outputs and a worker
was killed, the computation raised `DataLossError`. It finishes if the function reads a list. The workers had no common `PYTHONHASHSEED`. 0.7.0 cannot shuffle such a column at all.

**Cause.** `_ValueHasher._serialize_value` hashes the whole `dumps` of a function. That pickle includes the function's globals, with each set in its process's order.

**Fix.** A function's code, defaults, closure and globals are hashed like any other value. Functions that call each other in a cycle still use their pickle.

**Tests.** `test_digest_depends_only_on_the_values`. Script: `connectors/dask_script_function_raises_data_loss`.

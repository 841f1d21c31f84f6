# K549: A daemon restart of 20 s fails a worker's first Dask shuffle

Status: open

Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: The shuffle raises `UnavailableError` ("cannot connect to coflowd") after 12 s. docs/dask.md says that each
of five attempts lasts 30 s without a daemon (D5, D6). Workers that have run a shuffle before survive the same restart.

**Cause**: The fix of K159 needs a connected client. `get_coflow_client` connects at the first use and fails at once
without a daemon, so the five attempts span 7.6 s.

**Tests**: `connectors/dask_first_shuffle_fails_during_restart`.

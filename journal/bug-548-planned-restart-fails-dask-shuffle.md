# K548: The documented drain before a restart fails a Dask shuffle

Status: open

Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: The operator follows docs/operations.md#restart-or-upgrade: `coflow drain --timeout 30s`, and then a
restart. A shuffle with 600 s that starts meanwhile raises `UnavailableError` ("host 1 is draining") after 12 s. D5
promises that it survives a restart, and D6 that only a full disk or a dead daemon fails it.

**Cause**: A draining host refuses `Open` at once, so `_retry_transfer` uses up its five attempts in 7.6 s.

**Tests**: `connectors/dask_planned_restart_fails_shuffle`.

# K548: The documented drain before a restart failed a Dask shuffle

Status: fixed

Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: A shuffle raised `UnavailableError` ("host 1 is draining") after 12 s.

**Cause**: A draining host refuses `Open` at once, so five attempts took 7.6 s.

**Fix**: That refusal uses up no attempt before the shuffle's `timeout`.

**Cost**: If the host keeps draining, the error comes only after `timeout`.

**Tests**: `test_shuffle_waits_for_a_draining_host`. The script is
`tests/reproductions/connectors/dask_planned_restart_fails_shuffle.py`.

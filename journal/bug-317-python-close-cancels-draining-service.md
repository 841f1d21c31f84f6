# K317: Python's `close` cancels the running requests of a service that is already stopping

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** Y4, Q13: Python's `close` cancels the running requests of a service that is already stopping. A handler calls `stop_serving`, which does not wait there, and the main thread then calls `close`. It must wait up to 10 s for the running request, but returns at once, and the gather fails. The same happens while another thread is in `stop_serving`. The control calls only `close`.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/clients/python_close_cancels_draining_service.py`, expected to fail.

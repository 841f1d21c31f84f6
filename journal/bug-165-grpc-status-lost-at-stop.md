# K165: The status of a call that a stopping shard bridge answers must arrive with its details

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/connectors`.

**Symptom.** N5, N7: the status of a call that a stopping shard bridge answers must arrive with its details. The server fails the call with 300 bytes of details, 19 s before the deadline. The control sends the bridge no SIGTERM.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/connectors/grpc_status_lost_at_stop.py`, expected to fail.

# K164: A listener that gets SIGTERM must answer each call or refuse it with UNAVAILABLE

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/connectors`.

**Symptom.** N7: a listener that gets SIGTERM must answer each call or refuse it with UNAVAILABLE. Six threads gather without cancelling, while the aggregator's bridge restarts up to 100 times. The control ends the bridge with SIGKILL.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/connectors/grpc_stopping_listener_cancels.py`, expected to fail.

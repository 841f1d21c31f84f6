# K163: After SIGTERM, a listener must answer a new connection's call or refuse it with UNAVAILABLE

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/connectors`.

**Symptom.** N7: after SIGTERM, a listener must answer a new connection's call or refuse it with UNAVAILABLE. The bridge has both --service and --listen, as in the systemd example of docs/grpc.md, and runs one call of 8 s for its own server. In the control, that call runs on another host.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/connectors/grpc_stopping_listener_hang.py`, expected to fail.

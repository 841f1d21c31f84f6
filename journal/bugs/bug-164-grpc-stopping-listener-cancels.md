# K164: a stopping gRPC listener returned `CANCELLED`

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom**: Calls that raced with the end of the stop got `CANCELLED` instead of `UNAVAILABLE`.

**Cause**: gRPC's `Shutdown` gives that status to the calls that arrive during it.

**Fix**: The bridge first shuts down the sending side of each connection, which a client reports as `UNAVAILABLE`.

**Cost**: A second descriptor for each connection.

**Tests**: `test_stopping_listener_never_answers_cancelled`. The script is
`tests/reproductions/connectors/grpc_stopping_listener_cancels.py`.

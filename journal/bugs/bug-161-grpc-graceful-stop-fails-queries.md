# K161: a gRPC server's graceful stop failed queries that had a replica

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom**: A few calls at each restart ended with `CANCELLED`, which does not fail over.

**Cause**: A server on gRPC's C core drops the calls that arrive as it shuts down, with the code and the message
`CANCELLED`.

**Fix**: Exactly that status fails over. It still arrives unchanged if it is the last replica's.

**Cost**: A handler that returns the same code and message fails over too.

**Tests**: `test_call_that_a_stopping_server_drops_fails_over`. The script is
`tests/reproductions/connectors/grpc_graceful_stop_fails_queries.py`.

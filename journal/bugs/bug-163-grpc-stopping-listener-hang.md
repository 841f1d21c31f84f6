# K163: a stopping gRPC bridge left new connections hanging

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom**: With `--service` and `--listen`, a call on a new connection got no answer after SIGTERM.

**Cause**: The thread that accepted connections was waiting for the shard's running calls.

**Fix**: The listener has a thread of its own. It answers until the shard has drained, because the server may gather
through it.

**Cost**: One thread.

**Tests**: `test_listener_accepts_connections_while_its_shard_drains`. The script is
`tests/reproductions/connectors/grpc_stopping_listener_hang.py`.

# K162: a gRPC server that restarted during a long call blocked its bridge

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom**: The new server was not registered, and no connection was accepted, until the old call ended.

**Cause**: The main thread waited in `StopServing` for the running calls.

**Fix**: It retires the service without waiting.

**Cost**: None.

**Tests**: `test_new_server_is_registered_while_the_old_one_finishes_a_call`. The script is
`tests/reproductions/connectors/grpc_blocked_main_loop.py`.

# K165: a stopping gRPC bridge lost the details of a status

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom**: A long status arrived truncated, long before the deadline.

**Cause**: The bridge stopped its status service right after its last answer, before the caller had fetched the status.

**Fix**: It waits until each long status has been fetched, for at most 5 s after the answer.

**Cost**: A stop can take 5 s more if a status is never fetched, as after a failover.

**Tests**: `test_stopping_bridge_delivers_a_long_status`. The script is
`tests/reproductions/connectors/grpc_status_lost_at_stop.py`.

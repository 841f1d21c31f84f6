# K166: one gRPC status above 64 KiB failed unrelated calls

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom**: Every running call of that server ended with `RESOURCE_EXHAUSTED`.

**Cause**: gRPC fails the whole connection when trailers exceed the channel's limit.

**Fix**: The channel accepts 16 MiB, and the bridge applies the limit of 64 KiB to each status itself.

**Cost**: Trailers above 16 MiB still fail the connection.

**Tests**: `test_oversized_status_fails_only_its_own_call`. The script is
`tests/reproductions/connectors/grpc_large_status_fails_other_calls.py`.

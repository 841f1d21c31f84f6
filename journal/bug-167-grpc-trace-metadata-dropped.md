# K167: The metadata grpc-trace-bin and grpc-tags-bin must reach the shard's server

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/connectors`.

**Symptom.** N3: the metadata grpc-trace-bin and grpc-tags-bin must reach the shard's server. The server is a stock Node.js HTTP/2 server that replies with the call's headers, because Python's gRPC server does not show these keys to a handler. The control calls it without the bridges.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/connectors/grpc_trace_metadata_dropped.py`, expected to fail.

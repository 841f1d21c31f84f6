# K167: The metadata `grpc-trace-bin` and `grpc-tags-bin` do not reach a shard's server

Status: open

**Found by** the independent, model-run test of the connectors.

**Symptom**: N3: of the metadata of a `Gather` call, these two keys are lost.

**Cause**: gRPC's C core parses them as keys of its own, and its `PublishToAppEncoder` passes only a fixed list of those
to an application. So the aggregator's bridge never sees them.

**Fix**: None. A channel filter could read them, but needs gRPC's internal headers, which Debian does not ship; the
alternative is to decode HTTP/2 in the bridge. Other trace headers, such as `traceparent`, arrive.

**Tests**: `tests/reproductions/connectors/grpc_trace_metadata_dropped.py`, expected to fail.

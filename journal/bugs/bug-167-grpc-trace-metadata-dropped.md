# K167: The metadata `grpc-trace-bin` and `grpc-tags-bin` did not reach a shard's server

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom**: N3: of the metadata of a `Gather` call, these two keys were lost.

**Cause**: gRPC's C core parses them as keys of its own, and its `PublishToAppEncoder` passes only a fixed list of those
to an application. So the aggregator's bridge never saw them.

**Fix**: The bridge relays each connection to gRPC, and renames the two keys in its header blocks to permutations of
their letters. Those have the same size, also with Huffman coding, so the filter needs no HPACK table and changes no
frame's size. The call's handler restores the names.

**Cost**: Each connection to `--listen` takes a thread and a third descriptor, and its bytes pass one more socket. The
added latency was below the noise of a loaded machine, where a call took 6 ms; it was not measured on an idle one.

**Tests**: `test_trace_metadata_reaches_the_shard` and `TraceKeyFilterTest`. The script is
`tests/reproductions/connectors/grpc_trace_metadata_dropped.py`.

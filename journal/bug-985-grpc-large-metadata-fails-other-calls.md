# K985: One gRPC call with 8,000 bytes of metadata fails the other running calls of every replica

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the clients.

**Symptom.** N1, N5: other callers' shards got that call's `RESOURCE_EXHAUSTED`.

**Cause.** As in K166, gRPC fails the whole connection when headers exceed the receiver's limit. A server's default is 8 KiB, with 32 bytes
for each header.

**Untested fix,** in `lab/experiments/metadata-serve-and-removal.patch`.
A call with over 6 KiB of headers has a connection of its own. A server that has raised its limit still gets the call.

**Cost.** One connection for each such call. A server that has lowered its limit can still fail its connection for a smaller call.

**Tests.** `connectors/grpc_large_metadata_fails_other_calls` is expected to fail.

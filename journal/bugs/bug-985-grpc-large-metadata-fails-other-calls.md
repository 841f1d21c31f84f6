# K985: One gRPC call with 8,000 bytes of metadata fails the other running calls of every replica

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the clients.

**Symptom.** N1, N5: other callers' shards got that call's `RESOURCE_EXHAUSTED`.

**Cause.** As in K166, gRPC fails the whole connection when headers exceed the receiver's limit. A server's default is 8 KiB, with 32 bytes
for each header.

**Fix.** A call with over 6 KiB of headers has a connection of its own. A server that has raised its limit still gets the call. [Now every running call has one](../grpc-bridge.md#the-client-at-a-shard).

**Cost.** One connection for each such call. A server that has lowered its limit can still fail its connection for a smaller call.

**Tests.** `test_oversized_metadata_fails_only_its_own_call`. Script: `connectors/grpc_large_metadata_fails_other_calls`.

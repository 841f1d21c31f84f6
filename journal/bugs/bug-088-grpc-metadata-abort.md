# K88: The metadata key `-bin` aborts the bridge

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom.** The metadata key `-bin` aborts the bridge, in `tests/reproductions/connectors/grpc_metadata_abort.py`.

**Cause.** The bridge took that key for binary. gRPC does not, and asserts on the value.

**Fix.** The bridge asks `grpc_is_binary_header`.

**Cost.** None.

**Tests.** `GrpcMetadataTest.RejectsWhatGrpcCannotSend`.

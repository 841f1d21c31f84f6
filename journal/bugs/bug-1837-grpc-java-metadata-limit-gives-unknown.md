# K1837: A Java server's metadata limit gives `UNKNOWN`

Status: fixed
Severity: other

**Found by** the independent, model-run test of the connectors.

**Symptom.** 7,000 bytes of binary metadata to a grpc-java server give `UNKNOWN` instead of `RESOURCE_EXHAUSTED`.

**Cause.** Netty answers with HTTP status 431, which gRPC's table of HTTP statuses omits.

**Fix.** 431 gives `RESOURCE_EXHAUSTED`.

**Tests.** `BackendResponseTest.HttpStatusForLargeHeadersIsResourceExhausted`, and `connectors/grpc_java_metadata_limit_gives_unknown`.

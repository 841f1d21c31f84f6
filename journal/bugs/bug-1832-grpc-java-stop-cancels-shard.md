# K1832: A stopping Java server's open calls do not fail over

Status: fixed
Severity: other

**Found by** the independent, model-run test of the connectors.

**Symptom.** A grpc-java server calls `shutdownNow` during a call. The shard's result is `CANCELLED`, although another replica is healthy.

**Cause.** The server sends RST_STREAM with CANCEL, which the bridge took for a final status.

**Fix.** That frame gives `UNAVAILABLE`. A call whose handler cancels its own stream now fails over too.

**Tests.** `BackendResponseTest.StreamThatTheServerCancelsIsUnavailable`, and `connectors/grpc_java_stop_cancels_shard`.

# K849: A gRPC server's limit on a connection's age failed calls of the bridge

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** 4 of 27,284 gathers of a shard with one replica failed with `GOAWAY received` (N5, N6).

**Cause.** Disabling gRPC's retries also disabled the transparent one of a call that the server has never seen.

**Fix.** Retries are enabled, and service configs, which could add any other retry, are disabled.

**Cost.** Calls pass gRPC's retry filter; not measured.

**Tests.** `test_call_that_crosses_a_goaway_is_repeated`. Script: `connectors/grpc_connection_age_fails_calls`.

# K1835: A server that dies without closing its connections stays registered

Status: fixed
Severity: other

**Found by** the independent, model-run test of the connectors.

**Symptom.** A server loses its link and is killed. 30 s later its version is still registered, and the gathers that choose it miss.

**Cause.** The pool counted half-open connections as usable.

**Fix.** TCP connections have keepalive probes every 2 s, and fail after 8 s without an acknowledgement; see K1980.

**Tests.** `BackendTargetTest.ConnectionFailsOnlyIfTheServerAcknowledgesNothing`, and `connectors/grpc_vanished_server_stays_registered`.

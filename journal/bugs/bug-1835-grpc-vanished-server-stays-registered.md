# K1835: A server that dies without closing its connections stays registered

Status: fixed
Severity: other

**Found by** the independent, model-run test of the connectors.

**Symptom.** A server loses its link and is killed. 30 s later its version is still registered, and the gathers that choose it miss.

**Cause.** The pool counted half-open connections as usable.

**Fix.** TCP connections have keepalive probes every 2 s, and fail after 8 s without an acknowledgement; see K1980.

**A full window.** The kernel probes a zero window ever more seldom, so a server that was lost meanwhile stayed registered for minutes. A connection without an ACK for 8 s now causes an attempt to connect.
If that fails at the TCP level, the silent connections are aborted. The kernel of a paused server still accepts it, so that server keeps its calls.

**Cost.** A server that is paused with a full window gets a connection every 2 s, and counts as lost once those have filled its backlog.

**Tests.** `BackendTargetTest.ConnectionFailsOnlyIfTheServerAcknowledgesNothing`, `BackendPoolTest.DetectsAServerThatIsLostWhileItsWindowIsFull`, and `connectors/grpc_vanished_server_stays_registered`.

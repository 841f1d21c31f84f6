# K1980: A large call to a paused gRPC server fails after 8 s

Status: fixed
Severity: failed queries

**Found by** the independent, model-run test of the fixes for the connectors.

**Symptom.** N4 and N6. A stock gRPC server was paused for 12 s. A call of 900 KB with a timeout of 40 s failed after 8.4 s with `UNAVAILABLE`,
"the connection to the server has ended". A call of 1 KB succeeds after the pause, and so does the large one with 0.7.0.

**Cause.** The fix of K1835 sets `TCP_USER_TIMEOUT` to 8 s in `ConnectTcpSocket`, and assumes that the kernel of a hung server keeps the connection alive.
Linux also applies that timeout to a zero window, even if every probe is acknowledged. A request above the server's socket buffer causes one.

**Fix.** Keepalives fail an idle connection. Once a second, the pool reads `TCP_INFO` and aborts a connection whose data or window probes are unacknowledged, with no ACK for 8 s.
Cost: that wakeup. Window probes back off, so a server that vanishes during a zero window needs [another check](bug-1835-grpc-vanished-server-stays-registered.md).

**Tests.** `BackendTargetTest.ConnectionFailsOnlyIfTheServerAcknowledgesNothing`. Script: `connectors/grpc_paused_server_fails_large_call`.

# K2151: The gRPC bridge discards a response that has arrived if a write fails

Status: fixed
Severity: failed queries

**Found by** the independent, model-run test of the connectors, as a lead.

**Symptom** A graceful stop of a server on a Unix socket lost 2 of 40 replies of 8 MiB.

**Cause** The server wrote its response and closed. The bridge then wrote a window update, got `EPIPE`, and failed the call before it had read the rest.

**Fix** A failed write only keeps further calls from the connection. The running call ends with its response, or with the end of the input.

**Tests** `BackendConnectionTest.ReadsTheResponseOfAServerThatHasClosed`. The case with a real server was not repeated.

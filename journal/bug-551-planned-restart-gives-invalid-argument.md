# K551: A connection or command that coincides with a planned restart fails with `invalid_argument`

Status: open

Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: At the daemon's exit, `Client()` and `list_hosts` can raise `InvalidArgumentError`, with "client protocol
version must be 3, got 0" or "expected a well-formed frame of type 5". Two busy threads got 26 to 28 of those in 40
restarts. `coflow reload` exits with 2. A5 and L10 promise `unavailable`, on which a job can retry. From the code, a
starting `coflow-grpc` then exits with 2, after which its unit is not restarted.

**Cause**: `AnnounceRestart` writes its notice to every connection. `BlockingChannel::Exchange` passes each received
frame to its handler, which decodes the notice as a second hello or as an administrative reply.

**Tests**: `clients/planned_restart_gives_invalid_argument`.

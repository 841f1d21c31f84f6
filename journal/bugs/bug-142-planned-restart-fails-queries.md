# K142: The documented restart of a shard's daemon failed queries although a replica was idle

Status: fixed

**Found by** the independent, model-run test of operations.

**Symptom**: Gathers with a handler time of 0.6 s and a timeout of 1 s missed while one of two replicas was stopped with `SIGTERM`.

**Cause**: A lead learned of the stop only from an overdue reply. It waits for the usual handler time first, which left the other
replica too little.

**Fix**: An exiting node sends a Shutdown frame to every verified peer. A lead then avoids that host until its next incarnation is
verified. It fails over the host's unanswered calls at once, and repeats the requests that the host was to relay.

**What failed**: With only that, gathers of 64 shards still missed just after the restart. Datagrams between the restarted host and
a relay are dropped until those two have had a handshake. So that host gets its requests directly for as long as its handshakes take.

**Cost**: A new frame, which 0.5.0 ignores and does not send, and three datagrams for each peer at an exit. They are not acknowledged:
if all three are lost, the lead treats the stop as a crash.

**Tests**: `ReplicaShutdownTest`, `tests/reproductions/operations/planned_restart_fails_queries.py`.

# K141: Planned restarts of two replicas' shard servers, one at a time, fail a query

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** O10: planned restarts of two replicas' shard servers, one at a time, fail a query. The gather starts while the server of host 1 restarts, so its calls fail over to host 2, where they wait for a worker. After host 1 serves again, the server of host 2 stops gracefully. The lead does not return to host 1, and the waiting shards fail. Every setting is the default. The control restarts only host 2's server.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/rolling_restart_fails_query.py`, expected to fail.

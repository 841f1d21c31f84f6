# K161: A graceful restart of a shard's gRPC server must fail no query if it has a replica

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/connectors`.

**Symptom.** N6, O10: a graceful restart of a shard's gRPC server must fail no query if it has a replica. Each shard has two replicas, whose stock Python servers restart alternately with `server.stop(60)`. gRPC resets a call that arrives as its server stops, which the bridge sees as CANCELLED. The control ends the servers with SIGKILL.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/connectors/grpc_graceful_stop_fails_queries.py`, expected to fail.

# K166: A status above 64 KiB must be RESOURCE_EXHAUSTED only for its own shard

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/connectors`.

**Symptom.** N5, N10: a status above 64 KiB must be RESOURCE_EXHAUSTED only for its own shard. Four unrelated gathers are running on the server when another call fails with a message of 70,000 bytes. The control's message has 60,000 bytes.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/connectors/grpc_large_status_fails_other_calls.py`, expected to fail.

# K148: The memory of a shard's calls stays within memory_quota_bytes (256 MiB by default)

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/wire`.

**Symptom.** R5, R2: the memory of a shard's calls stays within memory_quota_bytes (256 MiB by default). One caller runs gathers one after another, each with a shared request of 1 MiB, four shards and a timeout of 60 s. Every gather completes in milliseconds. The control sends the same bytes as `shard_requests`, which no host relays.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/wire/relay_retains_requests.py`, expected to fail.

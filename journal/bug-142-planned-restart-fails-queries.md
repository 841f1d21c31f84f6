# K142: The documented restart of a shard's daemon fails queries although a replica is idle

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O10: the documented restart of a shard's daemon fails queries although a replica is idle. Hosts 1 and 2 are the replicas of one shard, whose handler takes 0.6 s of a timeout of 1 s. Each is drained, stopped with SIGTERM, started after 0.5 s and checked with `doctor`, one at a time. The lead is not restarted. With --control, each host is drained and undrained without a restart.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/planned_restart_fails_queries.py`, expected to fail.

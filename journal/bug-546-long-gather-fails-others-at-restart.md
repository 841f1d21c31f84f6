# K546: Beside one long gather, a planned restart fails gathers that started 9 s after `SIGTERM`

Status: open

Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: One job's gather takes 20 s of a timeout of 60 s. Another job's take 1.5 s of 30 s, and every shard has two
replicas. A planned restart ends seven of those as `node_lost`. They started 8.6 to 9.8 s after `SIGTERM`, so O10 and
Q14 promise that they wait for the next daemon.

**Cause**: In `kFinishingGathers`, `NodeRuntime::ShouldDefer` starts every gather whose deadline precedes the latest
running one's, up to the moment of the exit. The rule of the fix of K465 applies only while the stop waits for a
suspended client. From the code, it does not apply beside a long call either (K140).

**Tests**: `clients/long_gather_fails_others_at_restart`.

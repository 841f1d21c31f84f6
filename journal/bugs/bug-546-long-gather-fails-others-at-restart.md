# K546: Beside one long gather, a planned restart failed gathers that started after `SIGTERM`

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** One job's gather takes 20 s. A planned restart ended seven gathers of another job as `node_lost`, although
they had most of their 30 s left (O10, Q14).

**Cause.** After an announced restart, the client repeated only the gathers that had no result yet.

**Fix.** It repeats every unfinished gather, and drops the results of the shards that already have one. In the second
half of the stop, the daemon also defers a gather that has more time after the stop than before its end. Deferring alone
failed: `GracefulStopTest` requires that an earlier gather starts, and deferring one beside a call caused K742.

**Cost.** The handlers of the shards that had answered run again, as those of the others already did.

**Tests.** `test_gather_with_results_continues_after_a_planned_restart`,
`GatherSessionTest.RepeatedGatherDoesNotCountTheReplyOfAFailedShard` and
`test_stop_beside_a_long_gather_defers_a_gather_that_it_would_end`. Scripts:
`clients/long_gather_fails_others_at_restart`, `clients/early_gather_outlasts_stop`.

# K546: Beside one long gather, a planned restart fails gathers that started 9 s after `SIGTERM`

Status: partly fixed
Severity: other

Remaining: Beside a longer gather or a call, the exit ends a gather that started in the first half of a stop and runs for over 5 s

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** One job's gather takes 20 s. A planned restart ends seven gathers of another job as `node_lost`, although
they had most of their 30 s left (O10, Q14).

**Cause.** The stop started every gather whose deadline preceded the latest running one's, up to the exit. The rule of
K465 applied only beside a suspended client.

**Fix.** In the second half of the stop, a gather with more of its timeout after the end of the stop than before it is
also deferred beside a gather or a call. A nested gather of a running call still starts.

**Cost.** Such a gather waits for up to 5 s. One that starts earlier has at least 5 s.

**Tests.** `test_stop_beside_a_long_gather_defers_a_gather_that_it_would_end`. Script:
`clients/long_gather_fails_others_at_restart`.
`tests/reproductions/clients/early_gather_outlasts_stop.py` shows what remains, and is expected to fail. `GracefulStopTest`
requires that such an early gather starts.

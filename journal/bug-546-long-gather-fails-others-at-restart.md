# K546: Beside one long gather, a planned restart fails gathers that started 9 s after `SIGTERM`

Status: partly fixed
Severity: other

Remaining: The exit still ends an unfinished gather that started beside a running call, or beside a longer gather in the first half of the stop

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** One job's gather takes 20 s. A planned restart ends seven gathers of another job as `node_lost`, although
they had most of their 30 s left (O10, Q14).

**Cause.** The stop started every gather whose deadline preceded the latest running one's, up to the exit. The rule of
K465 applied only beside a suspended client.

**Fix.** In the second half of the stop, a gather with more of its timeout after the end of the stop than before it is
also deferred beside a gather. `GracefulStopTest` requires that an earlier one starts, and deferring one beside a call
caused K742.

**Cost.** Such a gather waits for up to 5 s.

**Tests.** `test_stop_beside_a_long_gather_defers_a_gather_that_it_would_end`.
`tests/reproductions/clients/early_gather_outlasts_stop.py` shows what remains, and is expected to fail. Script:
`clients/long_gather_fails_others_at_restart`, `clients/early_gather_outlasts_stop`.

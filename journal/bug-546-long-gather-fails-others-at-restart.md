# K546: Beside one long gather, a planned restart fails gathers that started 9 s after `SIGTERM`

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** One job's gather takes 20 s. A planned restart ends seven gathers of another job as `node_lost`, although
they had most of their 30 s left (O10, Q14).

**Cause.** The stop started every gather whose deadline preceded the latest running one's, up to the exit. The rule of
K465 applied only beside a suspended client.

**Fix.** A gather with more of its timeout after the end of the stop than before it is now also deferred beside a
gather. Beside a call, that holds in the second half of the stop, unless the gather is nested.

**Cost.** Such a gather waits for up to 10 s.

**Tests.** `test_stop_beside_a_long_gather_defers_a_gather_that_it_would_end`. Script:
`clients/long_gather_fails_others_at_restart`.

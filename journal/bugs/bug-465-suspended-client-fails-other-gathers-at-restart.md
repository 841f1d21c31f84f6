# K465: Beside a suspended client, a planned restart fails another job's gathers as `node_lost`

Status: fixed

Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom**: One client is suspended with an unread reply. Another job's gathers take 1.5 s of a timeout of 30 s. A
planned restart ends 5 of 65, all started over 8 s after `SIGTERM`, as `node_lost`. This breaks O10, Q14 and R9. The
daemon of 0.5.0 completes all of them.

**Cause**: Since the fix of K137, `NodeRuntime::AdvanceStopPhase` starts new gathers while it waits for the suspended
client, until 500 ms before the exit. One that runs longer and already has a result is not repeated.

**Fix.** While the stop waits only for a client, a new gather is left to the next daemon if more of its timeout lies after the
end of the stop than before it. Every gather thus has half of its timeout.

**Cost.** Such a gather waits for up to 10 s. One that starts and needs over half of its timeout can still be ended.

**Tests.** `test_stop_that_waits_for_a_suspended_client_defers_a_gather_that_it_would_end`,
`gather/suspended_client_fails_other_gathers_at_restart`.

# K465: Beside a suspended client, a planned restart fails another job's gathers as `node_lost`

Status: open

Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom**: One client is suspended with an unread reply. Another job's gathers take 1.5 s of a timeout of 30 s. A
planned restart ends 5 of 65, all started over 8 s after `SIGTERM`, as `node_lost`. This breaks O10, Q14 and R9. The
daemon of 0.5.0 completes all of them.

**Cause**: Since the fix of K137, `NodeRuntime::AdvanceStopPhase` starts new gathers while it waits for the suspended
client, until 500 ms before the exit. One that runs longer and already has a result is not repeated.

**Tests**: `gather/suspended_client_fails_other_gathers_at_restart`.

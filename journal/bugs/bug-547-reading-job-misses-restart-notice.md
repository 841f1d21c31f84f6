# K547: A planned restart ends the waiting gathers of a job that is reading stored flows

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** A job has overlapping `Read`s. A planned restart takes 9.6 s, and ends about 105 of its gathers as
`node_lost` (O10, Q14).

**Cause.** The connection always had unwritten flows, so the notice of the restart was not sent, and the client took
the exit for a crash.

**Fix.** Once the stop waits only for clients, or half of its time is over, new `Read`s are left to the next daemon.
So are later `Release`s of the same client.

**Cost.** Such a `Read` waits for the restart.

**Tests.** `test_client_that_keeps_reading_is_told_of_the_restart`. Script:
`clients/reading_job_misses_restart_notice`.

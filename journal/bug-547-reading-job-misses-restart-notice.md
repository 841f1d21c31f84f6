# K547: A planned restart ends the waiting gathers of a job that is reading stored flows

Status: open

Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: Four threads of a job read a coflow of 50 MB repeatedly, and the same client runs gathers of about a
millisecond. Nothing is suspended. A planned restart takes 9.6 s and ends about 105 gathers as `node_lost`, although
they have seconds left. This breaks O10 and Q14. Release 0.5.0 fails more of them.

**Cause**: From the code: `ClientServer::AnnounceRestart` skips a connection whose output the executor is writing, and
otherwise queues the notice behind unwritten replies. The client then takes the exit for a crash. Since the fix of K465,
the gathers that the stop has deferred for that same client are among those that it ends.

**Tests**: `clients/reading_job_misses_restart_notice`.

# K793: A second daemon with a host's id is not reported in an idle cluster

Status: fixed
Severity: other

**Found by** the independent, model-run tests, as a lead.

**Symptom.** No peer logs or counts the duplicate, so `doctor` has no warning.

**Cause.** Peers take the second daemon for a restart, and notice the first only when it sends again.

**Fix.** A daemon without facts now sends heartbeats to its voters too, every nine ticks, so they notice the first daemon within about 9 s. One without a data directory sends none, and is still reported only when it runs a job.

**Tests.** `operations/idle_duplicate_host_passes_doctor`.

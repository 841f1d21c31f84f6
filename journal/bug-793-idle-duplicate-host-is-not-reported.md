# K793: A second daemon with a host's id is not reported in an idle cluster

Status: open
Severity: other

**Found by** the independent, model-run tests, as a lead.

**Symptom.** No peer logs or counts the duplicate, so `doctor` has no warning.

**Cause.** Peers take the second daemon for a restart, and notice the first only when it sends again.

**Why it is not fixed.** In an attempt, each peer sent one Ping to an incarnation that had been replaced from an unlisted address, and reported its Pong.
The script and its control then held. That change to the handshake has not had the full test suite or an independent test, so it is not included.

**Tests.** `operations/idle_duplicate_host_passes_doctor`, expected to fail.

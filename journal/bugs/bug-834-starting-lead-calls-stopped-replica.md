# K834: A lead that starts during a replica's planned restart sends calls to it

Status: fixed
Severity: other

**Found by** reading the code, in a model-run test, and reproduced in the simulator.

**Symptom.** O10. Gathers with a handler time of 0.6 s and a timeout of 1 s miss although the other replica is idle.

**Cause.** The replica had exited before the lead started, so it sent it no Shutdown frame (K142).

**Fix.** A lead also avoids a replica or relay with which it has had no handshake, if there is another.

**Cost.** During the handshakes after its start, a lead prefers the replicas that have responded.

**Tests.** `ReplicaShutdownTest.LeadThatStartsAfterTheExitSkipsTheReplicaUntilItRestarts`, which failed without the fix.

# K680: Unsent replies to a dead lead got other gathers demoted at an idle shard

Status: fixed
Severity: other

**Found by** a search for the mistake of K586 elsewhere, in the simulator.

**Symptom.** B14: a lead is killed while a shard holds 100 replies of 1 MB for it. Six gathers of another lead were
demoted, although each needs 0.7 s of its 5 s. A restart of the first lead changed nothing.

**Cause.** The egress port planned the replies until their deadline, although nobody granted them.

**Fix.** An egress demand is blocked, as in K586, if it has had no grant for 1 s and the receiver of each unfinished
flow has been silent for as long, or is a lead that has restarted.

**Cost.** That of K586.

**Tests.** `IdlePortTest.RepliesToADeadLeadDemoteNoGather` and `RepliesToARestartedLeadDemoteNoGather`.

# K930: A new host with the id of one that had no facts never catches up

Status: partly fixed
Severity: other

Remaining: After a cluster has shrunk to one host, a new host with a reused id catches up only once the last host that left is declared removed

**Found by** the independent, model-run test of operations as a lead, and then by random membership changes in the simulator.

**Symptom.** O1. A host that has only sent flows is drained and removed, and so are two of its witnesses, without declarations. A new host
with its id completes no stored coflow, and cannot drain.

**Cause.** The fix of K446 moved the witness set of an absent owner only if that had had facts. The new host found the old set, and waited
for its quorum.

**Fix.** A drain or a change of the cluster file starts a deputy for any absent owner, as it does for a silent one without facts.

**Cost.** A drain takes a few seconds longer if the host is a witness of such an id.

**Tests.** `ReusedIdTest.IdWithoutFactsCanBeReusedAfterItsWitnessesHaveLeftUndeclared` fails without the fix. Script:
`operations/reused_id_without_facts_never_catches_up`.
`operations/reused_id_after_shrinking_to_one_host` is expected to fail: a set of two witnesses needs both for an election. Dropping the draining one
from it was rejected, because a drain before a restart would then leave the watermark on one disk (K446).

# K930: A new host with the id of one that had no facts never catches up

Status: fixed
Severity: other

**Found by** the independent, model-run test of operations as a lead, and then by random membership changes in the simulator.

**Symptom.** O1. A host that has only sent flows is drained and removed, and so are two of its witnesses, without declarations. A new host
with its id completes no stored coflow, and cannot drain.

**Cause.** The fix of K446 moved the witness set of an absent owner only if that had had facts. The new host found the old set, and waited
for its quorum.

**Fix.** A drain or a change of the cluster file starts a deputy for any absent owner, as it does for a silent one without facts.

**Cost.** A drain takes a few seconds longer if the host is a witness of such an id.

**Tests.** `ReusedIdTest.IdWithoutFactsCanBeReusedAfterItsWitnessesHaveLeftUndeclared` fails without the fix. Script:
`operations/reused_id_without_facts_never_catches_up`.

A set of two witnesses still needed both for an election after the cluster had shrunk to one host. Now the last step of a drain removes the host from that set, if `allow_single_copy`
permits it; see [directory-votes.md](../directory-votes.md). `ReusedIdTest.ClusterShrinksToOneHostAndGrowsAgain` and `operations/reused_id_after_shrinking_to_one_host` cover that.

# K1565: A restored replica of a drained host keeps `lagging_witnesses` above 0

Status: fixed
Severity: other

**Found by** the simulator: seed 1001999, one of 5,000 of `durability`.

**Symptom.** Three of four hosts lose their disks at once, and every host runs `coflow recover`. One still has `lagging_witnesses` 1 after 180 s.

**Cause.** The set of an omitted host stayed in a change, which named the restored host's former directory as a witness and its new one as a spare. So
the replica was no backup, and its deputy resigned at once instead of stalling. The gauge excused only those two cases. The first guess, an unreleased
flow, was wrong.

**Fix.** A witness's replica counts like a backup if neither side of the set names its directory as a witness.

**Tests.** `QuorumTest.RestoredWitnessOfAnOmittedOwnerDoesNotLagAsASpare`, `status/restored_replica_of_drained_host_lags`.

# K49: The gauges missed the loss of a deputy

Status: fixed

**Found by** the independent, model-run test of operations.

**Symptom.** `lagging_witnesses` was 0 for 6 s after a deputy had returned with an empty disk.

**Cause.** Any datagram of the coordinator's host confirmed it, also one of a new incarnation.

**Fix.** A replica counts as lagging unless its coordinator's current incarnation has contacted it, and a
deputy counts until it has caught up.

**Cost.** None.

**Tests.** `QuorumTest.WitnessesLagAsSoonAsTheirDeputyHasLostItsDisk`,
`tests/reproductions/operations/gauges_miss_loss_of_deputy.py`.

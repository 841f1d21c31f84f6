# K24: A host committed without its only witness

Status: fixed

**Found by** the independent, model-run tests of histories, operations, retention and statuses.

**Symptom.** With two hosts, or three with one draining, one disk loss lost acknowledged flows or undid a
release.

**Cause.** `HasLinkQuorum` lowered the write quorum to 0 once the only witness had been silent for
`host_loss_timeout`.

**Fix.** Silence lowers no quorum. A cluster of one host that has grown commits nothing until it has a
witness.

**Cost.** Of two hosts, neither completes a coflow or confirms a release while the other is down.

**Tests.** `QuorumTest.HostDoesNotCommitWithoutItsOnlyWitness`,
`tests/reproductions/history/complete_without_witness_is_lost.py`.

# K25: Witnesses that the cluster file lacked lowered the quorum

Status: fixed

**Found by** the independent, model-run test of operations, and that of statuses.

**Symptom.** A restored backup or an outdated cluster file erased newer flows on every host, and released
flows returned.

**Cause.** A host that the local file omitted counted as removed, so a quorum could have size 0, and a stale
table overwrote the replicas.

**Fix.** Only `removed_host_ids` waives a vote, or a finished drain that the running coordinator has seen (K204). A set is chosen
only by a majority of its voters, and an election that lacks one without waivers first waits for the search response of every host.

**Cost.** A host that is lost for good must be listed in `removed_host_ids`. Such an election
fails while any other host is silent.

**Tests.** `QuorumTest.OutdatedClusterFileErasesNothing`, `QuorumTest.OnlyADeclaredRemovalWaivesAVote`,
`QuorumTest.BackupWhoseWitnessesWereRemovedWaitsForTheirSuccessors`,
`QuorumTest.DrainedHostNeedsNoDeclaration`,
`tests/reproductions/operations/restored_backup_erases_newer_flows.py`.

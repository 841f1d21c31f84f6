# K201: A backup from a cluster of one host erased newer flows

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom.** After the cluster had grown, the restore erased newer flows and undid a release.

**Cause.** A set without witnesses has quorums of size 0, and leads to no later set.

**Fix.** An owner with such a set waits for the search response of every host.

**Cost.** The only host with a data directory needs a response from every node after a restart.

**Tests.** `QuorumTest.BackupWhoseWitnessesWereRemovedWaitsForTheirSuccessors`,
`tests/reproductions/operations/single_host_backup_erases_newer_flows.py`.

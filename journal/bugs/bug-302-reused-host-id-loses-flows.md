# K302: A new host with the id of a removed one lost its flows

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom.** A restart erased its flows, after a voter of the removed host had returned.

**Cause.** Voters dropped a removed owner's ballot, so the new host started at epoch 1, below the stale
voter's `erased_version`.

**Fix.** They keep the ballot, so the new host knows that the earlier history has ended. Its own history has
another id (K52), so no version of the removed host covers its facts. The fix of K446 replaced this: the voters keep the whole
set, and the new host continues that history.

**Cost.** One small record for each removed host at each of its voters.

**Tests.** `QuorumTest.NewHostWithTheIdOfARemovedOneKeepsItsFlows`,
`tests/reproductions/operations/reused_host_id_loses_flows.py`.

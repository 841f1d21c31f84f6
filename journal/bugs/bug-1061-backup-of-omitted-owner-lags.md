# K1061: A restored replica of a drained host keeps `lagging_witnesses` above 0

Status: fixed
Severity: other

**Found by** seed 200199 of the `durability` campaign.

**Symptom.** A host is drained and deleted from the cluster file, but not listed in `removed_host_ids`. Two of its witnesses are later restored from backups, one from before the
drain. That one reports a lagging witness for good.

**Cause.** Its replica has unreleased flows of the drained host, and its deputy finds no quorum. It cannot tell that from a cluster file that wrongly omits a host with flows.

**Fix.** A backup has no vote, so it no longer counts in `lagging_witnesses` for an omitted owner. A witness that has a vote and unreleased flows still reports that the set lacks a quorum.
The backup still delays its host's drain until `removed_host_ids` lists the owner, since it can be the last replica of a manifest.

**Tests.** `QuorumTest.SetOfAnOmittedHostLagsOnlyIfAWitnessWithAVoteHasItsFlows`. `ReusedIdTest` had asserted the symptom, and now expects 0. Script: `status/backup_of_omitted_owner_lags`.

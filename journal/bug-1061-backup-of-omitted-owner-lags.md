# K1061: A restored replica of a drained host keeps `lagging_witnesses` above 0

Status: open
Severity: other

**Found by** seed 200199 of the `durability` campaign.

**Symptom.** A host is drained and deleted from the cluster file, but not listed in `removed_host_ids`. Two of its witnesses are later restored from backups, one from before the
drain. That one reports a lagging witness for good.

**Cause.** Its replica has unreleased flows of the drained host, and its deputy finds no quorum. It cannot tell that from a cluster file that wrongly omits a host with flows.

**Remedy.** List the drained host in `removed_host_ids`, as the procedure for a removal says.

**Tests.** Script: `status/backup_of_omitted_owner_lags`.

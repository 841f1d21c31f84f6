# K563: If 0.5.0 has recently lost and removed a host, the rolling upgrade never gets its gauges to 0

Status: fixed

Severity: other

**Found by** the independent, model-run test of operations.

**Symptom**: Under 0.5.0, a receiver with an unreleased flow is lost and deleted from the cluster file, and the gauges return to 0.
The upgrade starts within `copy_retention` of that. After the first of its witnesses is upgraded, that host's `lagging_witnesses` stays 1,
also after twice `copy_retention`. The procedure in `docs/operations.md` and `CHANGELOG.md` waits for 0 after each host, and sets
`removed_host_ids` only after the last, so it cannot go on (O5, O12).

**Cause**: `Witness::IsNeeded` keeps the replica of an omitted owner with unreleased flows until `removed_host_ids` lists it, and counts
it as lagging. The procedure would have to set that key on each host at its upgrade.

**Fix**: The procedure was wrong, and now sets the key on each host at its upgrade. The daemon cannot do that by itself: 0.5.0 records no
removal, so its directory is the same as after an outdated cluster file, where the replica is needed (K36). Hosts of 0.5.0 ignore the deputy of
a removed owner, so no gauge waits for a deputy of such an owner that finds no quorum.

**Cost**: The cluster files differ during the upgrade. O5 has a gap, also outside an upgrade: once the deputy of an owner that is declared, or omitted without
unreleased flows, has found no quorum for 4 s, no gauge counts its replica. The gauges can then be 0 while that owner's watermark is on one host.

**Tests**: `operations/rolling_upgrade_after_host_removal`, which needs `--previous-build-directory` with a build of 0.5.0. It follows the
new procedure; with the earlier one the gauge still stays 1.

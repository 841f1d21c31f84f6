# K1565: A restored replica of a drained host keeps `lagging_witnesses` above 0

Status: open
Severity: other

**Found by** the simulator: seed 1001999, one of 5,000 of `durability`.

**Symptom.** Three of four hosts lose their disks at once, and every host runs `coflow recover`. One still has `lagging_witnesses` 1 after 180 s. No acknowledged flow is lost because of it.

**Cause**, from the frames of that seed, and not confirmed by a fix. Host 4 has drained, and the cluster file omits it without listing it in `removed_host_ids`. Host 3 returns with a backup that has a replica of host 4's facts.
The other voters of that set have new directories, so no deputy ever finds a quorum, and no `recover` applies to an absent host. `Witness::IsAbandoned` excuses such a replica only if its host is removed, or
if it shows no unreleased flow. The old replica probably shows one.

**Remedy.** By that function, listing the drained host in `removed_host_ids` ends it. That was not tried.

**Tests.** Script: `status/restored_replica_of_drained_host_lags`, expected to fail.

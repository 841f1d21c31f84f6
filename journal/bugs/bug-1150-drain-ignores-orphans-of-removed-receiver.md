# K1150: A drain did not wait for the orphans of a removed receiver

Status: fixed
Severity: lost data

**Found by** `CliOrphanTest.DrainWaitsUntilAnotherHostHasTheOrphans`, which failed in CI, and then in 13 of 64 runs under ASan with 16 runs at a time on four CPUs.

**Symptom.** `coflow drain` printed `drained` while the host had the only copies for a receiver in `removed_host_ids`. The removal of that host then lost them.

**Cause.** [K929](bug-929-restored-copy-of-drained-receiver-blocks-drain.md) exempts the copies for a receiver that has left without flows. A removed receiver passed that
check whatever flows it had, because a removal used to erase its copies. The test passed only if the mirror was faster than the drain.

**Fix.** The copies for a removed receiver are always required. If the cluster has only one other host, the drain needs that partner instead of two.

**Cost.** The drain of one of two storing hosts needs `coflow orphans prune` if the cluster also has hosts without a data directory.

**Tests.** `LastPartnerTest.DrainWaitsUntilThePartnerHasTheOrphans` and `DrainDoesNotRelyOnAPartnerThatHasPrunedTheOrphans` fail without the fix.

# K1151: A partner returned pruned orphans

Status: fixed
Severity: other

**Found by** `CliOrphanTest.PrunesOnlyWhatIsSelected`, which failed in CI, and then in 2 of 64 runs under ASan with 16 runs at a time on four CPUs.

**Symptom.** Orphans of a removed receiver were back after `coflow orphans prune`, with a new retention.

**Cause.** Two holders mirror those copies to each other. Each offers all of them again when it gains a copy, and when either restarts.

**Fix.** A prune leaves an orphan record with the cause `pruned` for `orphan_retention`. While the receiver is removed, the host answers an offer of that coflow's copies
as stored, and refuses the handover of a drain. A refusal of every offer was rejected: it restarts the partner's pass without this host, which would keep
the partner's other copies from being mirrored.

**Cost.** One record for each pruned coflow. The orphans of a listed receiver returned while it was silent, so only a drain now mirrors those. A copy that the partner does not know as an orphan still returns, since a job may need it.

**Tests.** `LastPartnerTest.PartnerDoesNotReturnPrunedOrphans` and `OrphanTest.PrunedOrphansOfASilentReceiverDoNotReturn` fail without the fixes.

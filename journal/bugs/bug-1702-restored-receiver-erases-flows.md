# K1702: A receiver that is restored from files after its removal erases the last copy

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of stored coflows.

**Symptom.** A receiver stays in `removed_host_ids` beyond `copy_retention`, and returns on a copy of its directory. It erases its unreleased flows.

**Cause.** Its deputy had erased the manifests and kept the watermark, which the receiver took for evidence of a release.

**Fix.** A deputy first has every voter store the set with the watermark as its `erased_version`. That set is of the deputy's epoch, and the version of the owner's. A restored receiver that finds such a set
keeps the flows up to that version as orphans. A deputy of 0.7.0 writes the same set a second after its erasure, so no format changes.

**Cost.** An owner that had erased all its facts, and whose set a deputy has changed since, looks the same. Its restored backup then has orphans of released flows.

**Tests.** `OrphanTest.RestoredReceiverKeepsFlowsWhoseManifestsItsDeputyHasErased`. Script: `history/restored_receiver_erases_flows_after_removal`.

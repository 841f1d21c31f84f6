# K1710: A removed receiver that returns and crashes once erases the last copy

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of stored coflows.

**Symptom.** The catch-up makes orphans of flows whose manifests the witnesses have freed. After a crash at that moment, the next start erases them.

**Cause.** The erasure of the manifest was durable before the orphan record. Without both, the log showed flows that had never been sealed.

**Fix.** The fact table announces each erasure, and the orphan record precedes it. The record has the key of the facts' group, so the drop cannot overtake it on a full disk. An unreadable manifest counts as a sealed one.

**Tests.** `OrphanTest.CrashDuringTheCatchUpAfterARemovalErasesNothing`. Script: `history/crash_after_removal_erases_orphans`.

# K2012: A receiver that stops just after its witnesses' upgrade erases its manifests after an undone removal

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the fixes for undone removals.

**Symptom** As in [K1992](bug-1992-undone-removal-of-stopped-receiver.md), although every host is upgraded, if the receiver's last change preceded the upgrade of a witness and its own stop by under 5 s.

**Cause** That witness took its watermark of 0.7.0 for the synced version, which could only rise.

**Fix** The owner's value replaces it with the first watermark of each session. An owner that catches up adopts its witnesses' value, so that a restart never lowers it.

**Tests** `StoredTranscriptTest.OwnersSyncedVersionReplacesTheWatermarkOfAnEarlierSession`, `history/undone_removal_after_upgrade_loses_flows`.

# K1944: After the removal of a lead is undone, a coflow completes while a receiver discards its manifest

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the fixes for stored data.

**Promise** A complete coflow has every flow at its receiver, and nothing acknowledged is lost (B1, B4, S1).

**Symptom** A receiver has reported its flows of a bulk coflow. The lead is listed in `removed_host_ids`, and then listed again. A holder is down at that time, and the coflow's last flow arrives elsewhere while
the receiver rebuilds the copy. The coflow becomes `complete`, but `Read` on that receiver fails for good with `kOutcomeUnknown`: "has succeeded, but neither host 0 nor its witnesses have a record of flows that it received".
The flow and its copy are orphans, which are erased after `orphan_retention`. No disk has failed. 0.7.0 returns the flow.

**Cause** `Receiver::ResumeHolding` creates a new `ReceivedCoflow`, whose first list makes `Inventory::OpenHolding` reopen the sealed holding until each second copy is confirmed again.
After a restart, the lead has discarded the earlier report by then. Here the incarnation is the same, and the new view revokes nothing, so the lead still counts it.
`MayHaveOtherManifest` is false, so the success names no digest for `RestoreAcceptedManifest`. `Inventory::RecordOutcome` then finds a success for an open holding, and discards its manifest.
The holder's failure only widens the interval, which otherwise lasts as long as the check of all copies. With no fault but a wrong file on the receiver for 6 s, 2 of 3 runs
lost one of 60 coflows that completed around the reload.

**Fix** A manifest that this incarnation has sealed opens only for a longer list. The resumption revokes the report instead, and the receiver reports again once each copy is
confirmed. A success that overtakes the revocation finds the sealed manifest.

**Tests** `RevokedReportTest.SealedManifestSurvivesAnUndoneRemovalOfItsLead`, `history/undone_removal_reopens_counted_manifest`.

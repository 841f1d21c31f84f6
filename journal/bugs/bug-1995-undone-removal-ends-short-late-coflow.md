# K1995: A short finish_late coflow fails if its receiver is down when the removal of its lead is undone

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes for undone removals.

**Promise** "The retention starts once `removed_host_ids` lists the lead and the coflow can no longer run. If the lead is listed again, the coflow goes on" (`docs/stored-coflows.md#retention`; S20, S29).

**Symptom** A receiver has one of two flows of a `finish_late` coflow with a timeout of 0.5 s. It closes the holding because the lead is removed, stops, and starts after the undo. The lead has not restarted.
Each `Send` gives `kOutcomeUnknown` for about 10 s, and then `kMissed` with the reason `refused`. No acknowledged flow is lost. With a timeout of 2 s, or without the removal, the coflow finishes late. 0.7.0 has the bug too.

**Cause** `Receiver::HandleList`, `Receiver::UpdateLeadRemoval` and `Inventory::ScheduleExpiry` treat a holding that an earlier incarnation has closed as resumable only if `IsBulk`. A shorter coflow with `finish_late`
also runs for `copy_retention`. Its holding expires after `missed_retention`, and `RefuseReleasedCoflow` then ends it.

**Fix** All three use `CanOutlastSilence`, which includes `finish_late`; see [undone removals](../undone-removals.md).

**Tests** `RevokedReportTest.ShortLateCoflowGoesOnIfItsReceiverIsDownAtTheEndOfARemoval`, `history/undone_removal_ends_short_late_coflow`.

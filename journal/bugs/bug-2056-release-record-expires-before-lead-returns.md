# K2056: The record of a release during a removal expires while the coflow can run

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for undone removals, and by `UndoneRemovalTest`.

**Symptom** A job releases flows while the lead is removed. The removal is undone, but the lead stays cut off for longer than `retry_period`. The coflow then completes, and `Read` returns the released flows.

**Cause** The release set `is_lead_lost`, which also means that the coflow cannot run, so its record lasted only while the lead was removed. A second `Release` could clear that flag. Without a flow list, the record also ended before the deadline.

**Fix** The receiver's fact has `is_abandoned`, a trailing field. Such a record lasts for as long as the coflow can run, by `Holding::BoundDeadline`.

**Tests** `RevokedReportTest.RecordOfAReleaseDuringARemovalLastsWhileTheCoflowCanRun`, `history/release_record_expires_before_lead_returns`.

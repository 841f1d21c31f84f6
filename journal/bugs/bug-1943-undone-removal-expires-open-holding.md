# K1943: While its lead is removed, the retention of a running coflow ends on a receiver that lacks flows

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the fixes for stored data.

**Promise** "The retention starts once `removed_host_ids` lists the lead and the coflow can no longer run. If the lead is listed again, the coflow goes on" (`docs/stored-coflows.md#retention`; S29, S17).

**Symptom** A receiver has some of its flows of a bulk coflow with a retention of 10 s. The lead is in `removed_host_ids` for 20 s, and is then listed again, long before the deadline.
Every `Send` to that receiver now fails with `kOutcomeUnknown`, and the status stays `pending`, without a notice to the job. No acknowledged flow is lost. 0.7.0 has the bug too.
The same happened without any retention, when the receiver had no flow yet and restarted during the removal (one run).

**Cause** The fix of K1721 defers the retention only in `HoldingState::kSealed`. An unsealed holding enters `kExpiring`, and `Inventory::ScheduleExpiry` counts its `retention` from that time, or
`missed_retention` if it lists no flow. `ExpireHolding` then releases it, so `IsClosedWithoutLead` is false. `RefuseReleasedCoflow` tells the lead only with `finish_late`, and `UpdateReleasedView` only if it was sealed.

**Fix** The retention of an unsealed holding also starts only once the coflow can no longer run, while its lead is removed and after a restart. If a job has released such a holding,
the next list or offer makes the receiver refuse the coflow, which then misses.

**Cost** With a removed lead, unfinished flows keep their quota as long as sealed ones do. `coflow prune` frees them at once.

**Tests** `RevokedReportTest.RetentionOfAnUnsealedReceiverDoesNotRunWhileItsLeadIsRemoved`, `RevokedReportTest.ReleaseOfAnUnsealedReceiverDuringTheRemovalOfTheLeadFailsTheCoflow`,
`history/undone_removal_expires_open_holding`.

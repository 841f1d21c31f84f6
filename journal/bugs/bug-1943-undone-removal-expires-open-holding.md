# K1943: While its lead is removed, the retention of a running coflow ends on a receiver that lacks flows

Status: open
Severity: hang

**Found by** the independent, model-run test of the fixes for stored data.

**Promise** "The retention starts once `removed_host_ids` lists the lead and the coflow can no longer run. If the lead is listed again, the coflow goes on" (`docs/stored-coflows.md#retention`; S29, S17).

**Symptom** A receiver has some of its flows of a bulk coflow with a retention of 10 s. The lead is in `removed_host_ids` for 20 s, and is then listed again, long before the deadline.
Every `Send` to that receiver now fails with `kOutcomeUnknown`, and the status stays `pending`, without a notice to the job. No acknowledged flow is lost. 0.7.0 has the bug too.
The same happened without any retention, when the receiver had no flow yet and restarted during the removal (one run).

**Cause** By the code. The fix of K1721 defers the retention only in `HoldingState::kSealed`. An unsealed holding enters `kExpiring`, and `Inventory::ScheduleExpiry` counts its `retention` from that time, or
`missed_retention` if it lists no flow. `ExpireHolding` then releases it, so `IsClosedWithoutLead` is false. `RefuseReleasedCoflow` tells the lead only with `finish_late`, and `UpdateReleasedView` only if it was sealed.

**Fix** Defer the expiry of every holding that `IsClosedWithoutLead` because of a removal, and refuse the coflow if its unsealed holding was released.

**Tests** `tests/reproductions/history/undone_removal_expires_open_holding.py`: broken in 3 of 3 runs, and in 1 of 1 on 0.7.0; the control held in 2 of 2.

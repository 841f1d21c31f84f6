# K2059: After a long removal that causes no election, a Send waits until the deadline

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the fixes for undone removals.

**Symptom** Only the lead and the receiver list a cut-off sender in `removed_host_ids`, for longer than `copy_retention`. The coflow ends meanwhile. After the undo, the `Send` has no result. 0.7.0 has the bug too.

**Cause** The announcements ended after `copy_retention`. No deputy had replaced the sender, so it had no reason to query the lead, as in [K1991](bug-1991-undone-removal-drops-announcement.md).

**Fix** The announcement of an ending stays until its own expiry, as for a silent host. Only those without an expiry, a receiver's success and a move, still end after `copy_retention`.

**Tests** `RevokedReportTest.SenderGetsTheMissAfterALongRemovalAtTheLeadAndTheReceiver`, `history/long_undone_removal_hangs_send`.

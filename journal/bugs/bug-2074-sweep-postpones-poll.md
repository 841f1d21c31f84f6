# K2074: A `Send` whose Receipt is lost ends 0.8 s after the deadline

Status: fixed
Severity: other

**Found by** the independent, model-run test of wide coflows, on real daemons. No release has it.

**Symptom** The sender of a short coflow knows of its success, and one Receipt is lost. That `Send` ends 0.7 to 0.9 s after the deadline. Release 0.7.0 needs 0.07 s.

**Cause** The fix of K1873 added a sweep at the deadline. A sweep after a success restarted each poll with a delay of up to 1 s, which is meant to bring that of a bulk coflow forward.

**Fix** Only the sweep of a bulk or `finish_late` coflow restarts a poll.

**Tests** `WideCoflowTest.SendWhoseReceiptIsLostEndsSoonAfterTheDeadline`, `history/lost_receipt_delays_send`.

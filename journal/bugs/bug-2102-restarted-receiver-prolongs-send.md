# K2102: With a lost lead, a receiver's restart makes `Send` and `Read` wait beyond the deadline

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the core. Release 0.7.0 behaves alike, but did not promise the limit.

**Symptom** The changelog says that a `Send` without a result fails within 10 s of its deadline. The lead of a bulk coflow is down, and a receiver's daemon restarts 1 s before the deadline.
With a timeout of 20 s, the `Send` and the `Read` end 23 s after the deadline, and with 30 s after 33 s. Without the restart, they need 4 s.

**Cause** The new `CoflowView` takes its creation plus the whole timeout for the deadline, and reports the silent lead only after that. Until then its Receipts
renew `SentFlow::progress_time`, for up to `host_loss_timeout` after the sender's own expiry. That limits the `Send`'s delay; the `Read`'s grows with the timeout.

**Fix** Once the deadline has certainly passed, a sender answers each Receipt without a result with a Status whose `time_left` is 0. The receiver then waits for the lead only as long as it would have without its restart.

**Cost** One frame for each poll of an overdue bulk `Send`. A receiver of 0.7.0 ignores it. Without a waiting `Send`, no host tells the receiver, so its `Read` still waits for the timeout from its restart on.

**Tests** `WaitingSendTest.ReceiverThatRestartsWithoutItsLeadLearnsThatTheDeadlineHasPassed`, `history/restarted_receiver_prolongs_send`.

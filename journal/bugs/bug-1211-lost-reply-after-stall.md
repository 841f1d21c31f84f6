# K1211: A lost reply of a call that waited in a stall is never repeated

Status: fixed
Severity: other

**Found by** an independent, model-run test on real daemons, before the release.

**Symptom.** With 2% loss and one replica, 18 of 6,600 gathers with a timeout of 3 s missed without a retry. In 0.6.0 none did.

**Cause.** A stalled service acknowledges a call with the whole time to its deadline, and the lead did not retry before the host's estimate had passed.

**Fix.** That estimate postpones a retry by at most two thirds of the time left. A limit of half, which also bounded a slow host's known delay, sent such a host 30% more datagrams.
An estimate beyond the deadline postpones it only by an eighth of the timeout, or by the call's age if that is longer.

**Tests.** `FailoverTest.LostReplyOfACallThatWaitedInAStallIsRepeated` and `tests/reproductions/gather/lost_reply_after_stall_is_never_retried.py`.

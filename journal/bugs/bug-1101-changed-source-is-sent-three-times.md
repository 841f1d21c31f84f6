# K1101: A source that has changed is sent three times before its `Send` fails

Status: fixed
Severity: other

**Found by** seed 508698 of the `standard` campaign, as `P4/unfinished`.

**Symptom.** A job overwrote a source of 19 MB during its `Send`, and did so again after its restart. At 20 Mbps, the six passes took longer than the 50 s in which every request must end.

**Cause.** The receiver asks for a flow again after a checksum failure, since the path may be at fault. The sender's own copy had already shown that the source was.

**Fix.** The `Send` fails with `data_loss` as soon as the receiver asks for the start of such a flow again. The first pass still runs, because it may have read the bytes before the change.

**Tests.** `TransferTest.LargeSourceThatDoesNotMatchTheChecksumIsSentOnlyOnce`.

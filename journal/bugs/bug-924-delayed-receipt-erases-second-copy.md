# K924: A delayed Receipt erases the second copy of an acknowledged flow

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of stored coflows.

**Symptom.** B4, S1, S3, O5. A receiver of a `finish_late` coflow is cut off from the lead, and one of its datagrams is delayed by 1.5 s.
The coflow succeeds, all gauges are 0, and the loss of one disk then loses a flow.

**Cause.** A receiver without the list gave up on the silent lead, and told its senders that it would never need their copies. But it
recorded nothing, so it took the same flow once the list arrived.

**Fix.** Such a Receipt frees the copy only if the outcome is final, or the lead has no record of the coflow. Otherwise it just ends the
`Send`. The copy then goes with the response to a heartbeat, which erases no copy that was renewed since.

**Cost.** Those copies stay about 2 s longer.

**Tests.** `LostCopyTest.ReceiverThatLacksTheListOfARunningCoflowFreesNoCopy` fails without the fix. Script:
`history/delayed_receipt_erases_second_copy`.

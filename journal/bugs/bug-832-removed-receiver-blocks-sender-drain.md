# K832: A `finish_late` flow to a removed receiver blocks its sender's drain after a restart of the lead

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** O1; it is what K528 left. The sender keeps the flow for `copy_retention`, and `Cancel` cannot end it.

**Cause.** The flow ended only if the lead was removed too.

**Fix.** It also ends if the lead has said that it cannot decide about the coflow.

**Cost.** None.

**Tests.** `RemovedLeadSendTest.SendEndsOnceItsReceiverIsRemovedAndItsLeadHasNoRecord`, which failed without the fix, and
`SenderOfAStoredFlowDrainsOnceItsReceiverIsRemovedAndItsLeadHasNoRecord`. Script:
`history/removed_receiver_blocks_sender_drain`.

# K60: a cancelled run answered its requeued call

Status: fixed

**Found by** the independent, model-run test of the gathers.

**Symptom**: After a drain timed out, the partial reply of the cancelled handler completed the gather.

**Cause**: The call returned to the queue with its `call_id`, and answers match by client and `call_id`.

**Fix**: A requeued call gets a new `call_id`.

**Cost**: None.

**Tests**: `SenderTranscriptTest.CancelledRunCannotAnswerTheRequeuedCall`.

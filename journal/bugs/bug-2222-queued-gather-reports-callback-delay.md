# K2222: A gather's wait in its client's queue is reported as `callback_delay`

Status: fixed
Severity: wrong answer (regression)

**Found by** the independent, model-run test of the fixes for overloads and clients. Release 0.7.0 does not have it.

**Symptom** A job starts 600 gathers while its daemon is stopped for 1 s. 89 replies report a `request_delay` of about 5 ms and a `callback_delay` of 1 s. Their requests left after 1 s, and no callback was late.
The [manual](../../docs/gather.md#reply-timings) defines the two the other way around.

**Cause** From a reading of the code: `GatherQueue::TakeBatch` shortens `timeout`, and the node takes `deadline - timeout` for the start. The client then attributes the missing time to the callback.
The node records the same start and timeout for `coflow explain`.

**Fix** The session adds the wait to each reply's `request_delay`. `coflow explain` still shows the gather from its arrival at the node, with the timeout that it had left.

**Tests** `ClientTest.WaitInTheClientCountsAsRequestDelay`, and `clients/queued_gather_reports_callback_delay`.

# K2220: An idle client refuses a gather while 256 earlier ones await their handlers

Status: fixed
Severity: failed queries (regression since 0.7.0)

**Found by** the independent, model-run test of the fixes for overloads and clients. Release 0.7.0 does not have it.

**Symptom** A job starts 256 gathers with slow handlers. One second later, five of five gathers with a timeout of 500 ms end as `kRefused`, although the client and all hosts are idle.
One timeout suffices: at 50 gathers a second with a timeout of 9 s and handlers of 7 s, the 257th is refused.

**Cause** From a reading of the code: `GatherQueue::RecordSubmission` also counts a gather that is written directly, and the loop's thread accepts it only at the next reply or timer.
Without either, `waiting_count_` reaches 256 and `oldest_time_` ages, so `ShouldRefuse` takes gathers that the node has long read for a queue. It also sets `is_overloaded_`, which lowers the count to 32.

**Fix** A gather that its submitter has sent no longer counts as waiting. It only makes later ones pass through the loop's thread.

**Tests** `GatherQueueTest.SentGathersDoNotCountAsWaiting`, and `clients/waiting_gathers_get_next_one_refused`.

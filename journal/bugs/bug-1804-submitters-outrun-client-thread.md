# K1804: A job that outruns its client's thread completes no gather

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the data path.

**Symptom** At one to three times the client's capacity, nothing is on time and nothing is shed.

**Cause** The client's queue has no limit in time, and expired gathers are still sent.

**Fix** A client gives its node at most 256 gathers that the node has not read. The others wait in the client's `GatherQueue`, which refuses those that would wait for half of
their timeout, and then keeps the wait at a sixteenth. See [a job above its capacity](../client-overload.md).

**Cost** Those refusals reach no metric of the node. While the client's thread is over 512 gathers behind, `GatherAsync` takes 0.2 ms longer. A gather that has waited has a timeout
that is that much shorter in `coflow explain`.

**Tests** `GatherQueueTest`, `ClientTest.GathersThatTheDaemonHasNoRoomForAreNeverSent`, `tests/reproductions/gather/submitters_outrun_client_thread.py` and `stress/one_job_exceeds_its_capacity.py`.

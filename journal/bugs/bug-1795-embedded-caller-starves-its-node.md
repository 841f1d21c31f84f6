# K1795: A busy caller stops its embedded node from reading datagrams

Status: fixed
Severity: hang

**Found by** the independent, model-run check of a mixed load.

**Symptom** With 20,000 gathers in flight from the embedding job, the host answers no other job or host.

**Cause** The embedded node handles all local requests before it reads its socket again.

**Fix** The job's requests get the time slice and the `ReadPacer` of a client of the socket. The gathers that wait meanwhile are in the client's [queue](../client-overload.md).

**Tests** `EmbeddedTest.HandlesRepliesDuringABurstOfItsJobsGathers`, and `tests/reproductions/stress/embedded_caller_starves_its_node.py`.

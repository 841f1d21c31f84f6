# K1724: A receiver without a quorum requests no mirror for the flows that it lacks

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promises S3, S4 and B4. A receiver without a quorum starts from a snapshot, after an interrupted fetch, or with a deleted blob. Its
absent flows keep one copy, and the holder's `unrepaired_flows` is 0.

**Cause.** It requested a mirror only for a heartbeat that named a coflow of which its log had nothing, and the next heartbeat cancelled that.

**Fix.** It requests mirrors from the repair delay until its catch-up. A record that it had fetched every flow would not do, since a snapshot has that
too.

**Cost.** An intact receiver that needs over 3.75 s to catch up gets its flows mirrored too. Those copies are freed afterwards (K1844).

**Tests.** `RepairConvergenceTest.ReceiverWithoutAQuorumGetsTheFlowsThatItLacksMirrored`, `history/restored_receiver_requests_no_mirror`.

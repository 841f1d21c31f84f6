# K132: a lost sender's partial flows block other coflows

Status: fixed

**Found by** the independent, model-run test of retention.

**Symptom.** An idle receiver started no background flow.

**Cause.** Stalled transfers kept their buffers, which filled `memory_quota_bytes`.

**Fix.** While the quota is full, a stored flow that has had no bytes for a second from a stalled, unreachable or
withdrawn sender frees its buffers.

**Cost.** Those bytes are sent again if the sender returns.

**Tests.** `StalledTransferTest.PartialFlowsOfALostSenderDoNotBlockOtherCoflows`,
`tests/reproductions/retention/lost_sender_pins_reassembly_quota.py`.

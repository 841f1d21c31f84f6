# K585: Dead senders with many replies still keep a gather's live shards from sending

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes of gathers, shedding, restarts and memory.

**Symptom.** Q4, B14: 8 of 16 hosts are killed during a gather of 384 replies of 500 KB, with a quota of 16 MiB. The
lead got 58 of the 192 healthy replies, and then none for 9 s. It depends on the timing of the kills; with the default
quota, all 16 rounds passed. The fix of K466 is incomplete.

**Cause.** `InboundTransfer::HandleTimeout` drops a reservation only at the attempt
after a probe. `RetryLimiter` gives a silent peer no credit after its first few attempts, so its other flows never get
that attempt, and keep their reservations.

**Fix.** A flow of an unreachable sender gets no reservation, and a timer of the gather ends those that exist. A flow
without one counts as not started, so it waits for room when its sender returns.

**Cost.** None known.

**Tests.** `DeadHostTest.UnreachableSendersReserveNoMemory`. Script: `gather/unreachable_senders_starve_live_shards`.

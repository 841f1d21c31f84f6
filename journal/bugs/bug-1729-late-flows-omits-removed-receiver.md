# K1729: After a miss, `late_flows` omits the flows of a removed receiver

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promise S19. A receiver syncs a flow, and is lost and removed. The coflow misses, and `late_flows` lacks that flow.

**Cause.** That of [K1704](bug-1704-complete-without-removed-receiver.md).

**Fix.** The same: the decision and `late_flows` both read `LedCoflow::IsSynced`.

**Tests.** `RevokedReportTest.FlowsOfARemovedReceiverAreLate`, `history/late_flows_omits_removed_receiver`.

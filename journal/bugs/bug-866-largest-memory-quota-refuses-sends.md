# K866: The largest `memory_quota_bytes` refuses small Sends

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** R4: with a quota of 2^60, a `Send` of 7 bytes got `resource_exhausted`.

**Cause.** Sixteen times the quota overflowed to 0.

**Fix.** The node treats a quota above 2^58 as that value.

**Cost.** None.

**Tests.** `SharedQuotaTest.LargestQuotaRefusesNoSend`, which failed without the fix. Script:
`gather/largest_memory_quota_refuses_sends`.

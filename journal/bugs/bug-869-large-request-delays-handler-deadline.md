# K869: A large request delays its handler's deadline

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** G7: after a request that took 0.9 s to arrive, the handler's deadline was 166 ms late. Its nested gather ended after
the root's deadline, and 5 of 5 roots missed.

**Cause.** The deadline was computed again when the payload was complete, from a newer reading of the lead's clock. That bound
grows by 18% of the frame's age.

**Fix.** The call keeps the deadline from the arrival of its frame. A host behind a relay first sees the frame when the relay has
the payload, so its bound still includes 18% of that time.

**Cost.** None.

**Tests.** `GatherIsolationTest.OtherRequestsDoNotDelayTheDeadlineOfALargeOne`, which failed without the fix. Script:
`gather/large_request_delays_handler_deadline`.

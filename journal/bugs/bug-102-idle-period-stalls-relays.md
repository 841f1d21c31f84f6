# K102: After 250 s of idle time, relays held large requests

Status: fixed

**Found by** the independent, model-run stress test.

**Symptom.** Gathers with a 3 KB request, empty replies and a timeout of 25 ms all missed, for good.

**Cause.** A relay had forgotten the offset of the lead's clock, so its permission seemed expired. Only a Grant
started a round trip, and an empty reply needs none.

**Fix.** A host that is offered a large request without knowing the offset sends a Ping. The first renewal comes
within a quarter of the time left.

**Cost.** One Ping for each host after an idle period.

**Tests.** `GatherRecoveryTest.RelaysForwardLargeRequestsAfterAnIdlePeriod`. Script:
`stress/idle_period_stalls_relays`.

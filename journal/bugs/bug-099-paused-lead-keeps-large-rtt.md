# K99: After pauses, a lead kept a high round-trip estimate

Status: fixed

**Found by** the independent, model-run stress test.

**Symptom.** The lead never failed over again, because the estimate is the floor of each timeout.

**Cause.** A pause of the lead counted as a round trip, and only a second grant took a new sample. Small replies need
none.

**Fix.** A datagram that waited 20 ms in the socket gives no sample. A response that is over four times as fast as the
estimate allows is a sample.

**Cost.** None known.

**Tests.** `GatherRecoveryTest.RoundTripEstimateRecoversThroughSmallReplies`. Script:
`stress/paused_lead_keeps_large_rtt`.

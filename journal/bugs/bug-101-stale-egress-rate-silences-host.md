# K101: With a stale egress estimate, a lead's requests stopped all replies of its host

Status: fixed

**Found by** the independent, model-run stress test.

**Symptom.** The requests alone exceeded the estimate, so no payload left, and the last payload stayed a demoted one.

**Cause.** No probe was sent while the last payload was demoted, and only the response to a probe changes the
estimate.

**Fix.** While a limit is known, probes go through the demoted queue, where they overtake nothing.

**Cost.** A probe for each probe spacing of demoted bytes, only on a host with a slow path.

**Tests.** `CapacityTest.SenderOfDemotedBytesNoticesThatItsPathHasRecovered`. Script:
`stress/stale_egress_rate_silences_host`.

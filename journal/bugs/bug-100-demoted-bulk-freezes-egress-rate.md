# K100: A sender of demoted bytes never learned that its link had recovered

Status: fixed

**Found by** the independent, model-run stress test.

**Symptom.** The host paced an idle link at the old rate until the deadline.

**Cause.** No probe was sent while the last payload was demoted, and only the response to a probe changes the
estimate.

**Fix.** While a limit is known, probes go through the demoted queue, where they overtake nothing.

**Cost.** A probe for each probe spacing of demoted bytes, only on a host with a slow path.

**Tests.** `CapacityTest.SenderOfDemotedBytesNoticesThatItsPathHasRecovered`. Script:
`stress/demoted_bulk_freezes_egress_rate`.

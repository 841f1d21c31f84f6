# K50: the gauges omit new flows of a receiver that fails again

Status: fixed

**Found by** the independent, model-run test of operations.

**Symptom.** All gauges were 0 while the sender had the only copy.

**Cause.** The mirror pass of the first outage still counted as finished. Also, a scrape did not probe a receiver whose
copies were all younger than 2 s.

**Fix.** A pass covers only the copies that existed at its start, and is repeated after any addition. A scrape probes
every receiver for which the host has copies.

**Cost.** None.

**Tests.** `RebuildTest.NewFlowsOfAReceiverThatFailsAgainCountAsUnrepaired`,
`tests/reproductions/operations/gauges_miss_second_loss_of_receiver.py`.

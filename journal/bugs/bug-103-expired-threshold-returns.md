# K103: An expired shedding threshold returned on an idle cluster

Status: fixed

**Found by** the independent, model-run stress test.

**Symptom.** 20 s after an overload, 288 of 400 light gathers were refused.

**Cause.** Thresholds were encoded with their age at the last Poll, and a relay forwards a request before its next
Poll.

**Fix.** The transmitter has them refreshed before each use.

**Cost.** One comparison of times for each datagram.

**Tests.** `GatherRecoveryTest.ExpiredThresholdIsNotPassedOnAfterAnIdlePeriod`. Script:
`stress/expired_threshold_returns`.

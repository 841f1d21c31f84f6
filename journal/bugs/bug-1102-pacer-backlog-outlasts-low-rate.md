# K1102: A receiver grants nothing for seconds after a partition

Status: fixed
Severity: other

**Found by** a seed of the `standard` campaign on a development build, in which a coflow missed on a healthy cluster.

**Cause.** After the heal, a trial of `LossLimit` set the port's rate to 0.09 Mbps, and lifted that within 1.7 s. Unscheduled bytes had meanwhile been charged to the pacer at that rate, up to a full port buffer, which is 11 s.

**Fix.** The backlog is at most the time that the buffer and all outstanding grants take at the present rate.

**Tests.** `CapacityTest.BacklogOfALowRateEndsWithThatRate`.

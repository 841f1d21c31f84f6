# K1370: Loss at a nearly idle port limits its rate to that of the little traffic

Status: fixed
Severity: other

**Found by** the diagnosis of [K1102](bug-1102-pacer-backlog-outlasts-low-rate.md), where a port had 0.09 Mbps for 1.5 s after a partition.

**Cause.** A trial of `LossLimit` starts at the delivered rate, and succeeds if the loss then ends. An interval is lossy only if it loses more than ten datagrams, so a trial at a rate that
carries few datagrams always succeeded. In 600 seeds of the `standard` campaign, 8 of 18 trials were below 10 Mbps, and the lowest was 1.6 Mbps.

**Fix.** A port that delivers less than 10 Mbps starts no trial, and no limit falls below that rate. It is about 40 full datagrams in an interval.

**Tests.** `CapacityTest.LossAtANearlyIdlePortSetsNoLimit`.

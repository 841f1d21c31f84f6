# K2131: Random loss limits a port to the mean rate of an uneven load

Status: fixed
Severity: failed queries (regression since 0.7.0)

**Found by** a comparison with 0.6.0 in the simulator; see [lossy and flapping links](../lossy-links.md).

**Symptom** When a quarter of the hosts lose 10% of their datagrams, 2 to 10 points fewer coflows were on time than with 0.6.0.

**Cause** Any two lossy intervals started a [trial for a policer](../fabric-estimator.md#a-policer) at their mean rate, which on a lightly loaded port is far below what its bursts need.

**Fix** The two rates must be within an eighth of each other, as they are behind a policer that is overloaded.

**Cost** A policer that only clips an uneven load is found later.

**Tests** `CapacityTest.LossUnderAnUnevenLoadStartsNoTrial`.

# K1880: A new cluster's search for witnesses swamps slow machines

Status: fixed
Severity: hang

**Found by** counting frames on 2,000 daemons of 250 machines.

**Symptom** One slow machine received 65,000 `WitnessOpen` frames a second.

**Cause** Every host repeated its query to a silent host four times a second, and again for each request that waited for the history.

**Fix** The interval is at least 8 ms for each host of the fleet, also for a waiting request, and a verified incarnation is queried at once. A lost query can thus delay a first history by that interval. It has not been measured on separate machines yet. See [probe intervals](../probe-intervals.md).

**Tests** `SlowHostTrafficTest.FirstStart` and `FirstStartWithRequests`.

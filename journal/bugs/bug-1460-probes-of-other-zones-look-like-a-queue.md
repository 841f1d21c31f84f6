# K1460: Probes of other zones look like a queue, and a lead then misses all gathers

Status: fixed
Severity: other

**Found by** `ZoneTest.OtherZonesTakeTheLoadThatExceedsIt`, after an unrelated change had shifted the simulator's random numbers.

**Symptom** With three zones 5 ms apart, a lead's estimate of its port fell from 1,250 MB/s to 4 MB/s, and it missed or shed 31 to 450 of 936 gathers. That happened in 6 of 280 seeds.

**Cause** `FabricEstimator` probes a random host, and takes the delay above its base round trip for a queue. The base is that of the own zone, so a series of probes to other zones looked like a standing queue.

**Fix** A host that has a zone probes hosts of that zone. None of 240 of those seeds then has a miss. The cost is that these probes no longer see a queue between the zones. Zones without labels are not covered.

**Tests** `ZoneTest.ThePortIsProbedOnlyThroughHostsOfItsZone`.

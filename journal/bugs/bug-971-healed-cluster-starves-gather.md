# K971: Old probes make an idle uplink look overloaded, and a gather misses

Status: fixed
Severity: other

**Found by** seed 75520053 of the simulator's `long-outages` campaign.

**Symptom.** B14: 1.5 s after a paused host had resumed, all seven handlers of a gather answered at once. It was demoted 2 ms after its start, and missed its deadline 0.9 s later.

**Cause.** The resumed host answered many probes in one burst, which left `UplinkMonitor` a high mean fill and six unpaired copies. Only a later response detects such losses. The next one
counted all six as new, weighted by the expired mean, so the port took its uplink for overloaded for another second.

**Fix.** The mean and the pending confirmations expire with the last sample. A loss that is detected over 200 ms late does not count.

**Cost.** None was measured: simulated `racks` gathers have the same results on six seeds.

**Tests.** `SharedLinkTest.ProbeWithoutAQueueDoesNotRestoreAnExpiredSlowdown` and `OldLossesDoNotIncreaseTheSlowdown` fail without the fix. Script: `status/healed_cluster_starves_gather`.

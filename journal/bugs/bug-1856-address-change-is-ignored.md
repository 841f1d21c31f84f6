# K1856: A joiner whose address changes stays cut off

Status: fixed
Severity: other

**Found by** the independent, model-run test of deployment environments.

**Symptom.** After a new DHCP lease, no host reached it.

**Cause.** The published address was fixed at the start.

**Fix.** Every 5 s a joiner tests whether its address has left the machine, or no datagram has arrived. If a seed then sees another address, it logs `address_changed` and takes another id. A difference alone is ignored, since seeds on different networks would make it alternate.

**Tests.** `SeedMonitorTest.DoubtsTheOwnAddressOnlyWhileNothingArrives`. Script: `field/joiner_address_change_is_ignored`.

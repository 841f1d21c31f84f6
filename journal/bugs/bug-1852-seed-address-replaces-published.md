# K1852: A joiner replaces a host's published address with the seed address

Status: fixed
Severity: other

**Found by** the independent, model-run test of deployment environments.

**Symptom.** Behind a load-balanced seed address, half of the joiner's gathers missed.

**Cause.** Each seed response stored the queried address as that of the responder.

**Fix.** That address is used only while the host has no live record.

**Tests.** `JoinerTest.KeepsThePublishedAddressOfAHostBehindASeedAddress`. Script: `field/balanced_seed_address_misroutes_peers`.

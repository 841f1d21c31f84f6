# K1857: A seed with the previous key file starts a second cluster

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of deployment environments.

**Symptom.** Between `key activate` and `key remove`, such a seed logged that no other responds, and ran alone.

**Cause.** The other seed accepted the request, but sealed its response with a key that the joiner lacked. That counted as silence.

**Fix.** A datagram from a seed's address with an unknown key id is a refusal.

**Tests.** `JoinerTest.SeedWithThePreviousKeyStartsNoSecondCluster`. Script: `field/outdated_key_starts_second_cluster`.

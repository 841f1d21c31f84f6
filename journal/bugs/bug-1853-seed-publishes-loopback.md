# K1853: A seed publishes 127.0.0.1 if its name is on two lines of `/etc/hosts`

Status: fixed
Severity: other

**Found by** the independent, model-run test of deployment environments.

**Symptom.** 30% to 50% of the other hosts' gathers missed.

**Cause.** The name was published only if it had exactly one address.

**Fix.** A loopback address from a name is published only by a host that binds it. A record's loopback address does not replace a remote one that a handshake has shown.

**Tests.** `JoinerTest.SeedDoesNotPublishTheLoopbackAddressOfItsName`. Script: `field/seed_publishes_loopback_address`.

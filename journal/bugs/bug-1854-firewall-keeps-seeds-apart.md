# K1854: Behind a strict firewall, simultaneous seeds never meet

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of deployment environments.

**Symptom.** Three seeds that started together stayed separate clusters if only the cluster's port could be a source.

**Cause.** `SeedMonitor` sent its queries from an ephemeral port.

**Fix.** It runs in the event loop, and uses the node's socket. A joiner copies each datagram of up to 128 bytes before it opens it, because a response is sealed for another destination.

**Tests.** `JoinerTest.LaterSeedQueriesUseTheNodesSocketAndAwaitSlowResponses`. Script: `field/firewall_keeps_seeds_apart`.

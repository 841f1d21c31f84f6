# K1860: Look-ups of seed names delay a join without a limit

Status: fixed
Severity: hang

**Found by** the independent, model-run test of deployment environments.

**Symptom.** With a silent name server, a joiner started after 20 s, although one seed had a numeric address.

**Cause.** The names were resolved in turn, before the first request.

**Fix.** `SeedAddresses` uses the node's `NameResolver`, and each address is asked as it arrives. A start whose only names take over 3 s to resolve now fails.

**Tests.** Script: `field/silent_resolver_delays_join`, which needs its own name server.

# K1863: With `bindv6only`, a dual-stack joiner cannot reach an IPv4 seed

Status: fixed
Severity: other

**Found by** the independent, model-run test of deployment environments.

**Symptom.** The start failed with "the seed has not responded".

**Cause.** The socket of the first query did not clear `IPV6_V6ONLY`, and its send errors were ignored.

**Fix.** It clears the option, and the error has the last failed send.

**Tests.** Script: `field/bindv6only_blocks_join`, which needs its own network namespace.

# K148: Relays kept large requests until the deadline

Status: fixed

**Found by** the independent, model-run test of the wire protocol.

**Symptom.** Daemons grew without a bound while no gather was running.

**Cause.** Nothing acknowledges a request, and no quota counted the payloads that a relay forwards.

**Fix.** A relay frees them 500 ms after the lead's last renewal expires, and frees the oldest above a quarter of
`memory_quota_bytes`.

**Cost.** The lead sends a freed request again itself.

**Tests.** `GatherRecoveryTest.RelayFreesTheRequestOfAGatherThatHasEnded`. Script: `wire/relay_retains_requests`.

# K404: One transient read error during a start erases the last replica of a manifest

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the core.

**Symptom.** Promise S3. Both hosts of a cluster of two stop, and the sender loses its disk. While the receiver starts, one
`pread` of a manifest fails with `EIO`. The bytes of the manifest and of the flow are intact, but no later start finds the coflow:
`Read` fails with `outcome_unknown`, and returns no flow with `allow_unknown_status`.

**Cause.** Since the fix of [K31](bug-031-unreadable-fact.md), `FactTable::Restore` reads a fact once, and `DiscardUnreadableFacts` drops the
coflow's statuses and manifests from the log at once, before any other replica is known to have them. K46 was the same for copies.

**Fix.** `LoadPayload` makes four attempts. For a fact that fails all of them, see K982.

**Cost.** None.

**Tests.** `LoadPayloadTest.RepeatsAReadThatFails`, `store/transient_read_error_discards_manifest`.

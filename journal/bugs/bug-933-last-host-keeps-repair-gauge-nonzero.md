# K933: The last host of a cluster keeps `unrepaired_flows` above 0

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** O4, O5. Of two hosts, a receiver is lost and declared removed. The gauge of the other stays above 0 until `copy_retention`.

**Cause.** It counted the copies for that receiver until a partner had them, although no partner exists.

**Fix.** The only host with a data directory keeps one copy, as it does of its own flows, and does not count those for a removed receiver.

**Cost.** None.

**Tests.** `LostCopyTest.OnlyHostCountsNoCopyForARemovedReceiverAsUnrepaired` fails without the fix. Script:
`history/last_host_keeps_repair_gauge_nonzero`.

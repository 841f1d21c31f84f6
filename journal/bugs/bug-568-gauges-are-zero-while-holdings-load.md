# K568: While a receiver with an empty disk loads its manifests, all gauges are 0

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom.** A host with 50,000 released coflows returns with an empty disk. All gauges are 0 for a moment while a
flow has one copy, so the loss of its holder then loses it.

**Cause.** `catching_up` ended with the merge of the facts. The manifests are loaded after that, in slices, and
`unrepaired_flows` counts only loaded ones.

**Fix.** `catching_up` lasts until the receiver and the lead have loaded their coflows.

**Cost.** None.

**Tests.** `LoadingGaugeTest`. Script: `operations/gauges_are_zero_while_holdings_load`.

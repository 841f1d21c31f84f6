# K568: While a receiver with an empty disk loads its manifests, all gauges are 0

Status: open

Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom**: A receiver has one unreleased flow and the records of 50,000 recently released coflows, and restarts with an empty disk. For
a fraction of a second after its catch-up, `coflow metrics` shows the three gauges at 0 on every host, although the flow has one copy. If the
sender's disk is taken then, `Read` fails with `data_loss` (O5, B4). The script sets `host_loss_timeout` to 2 minutes. With the default, the
gauges were also 0, but the sender had mirrored its copy during the catch-up, and no run lost the flow.

**Cause**: `catching_up` ends before `InventoryLoader` has visited the facts, which it does in slices. Until `Repairer::Start`,
`CountUnrepairedFlows` counts only the unreleased holdings that are already loaded. `catching_up` should last until `Inventory::IsRecovered`.

**Tests**: `operations/gauges_are_zero_while_holdings_load`. It depends on timing, and makes eight attempts.

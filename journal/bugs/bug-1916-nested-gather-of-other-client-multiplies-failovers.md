# K1916: A nested gather through another client shares no failover limit with its tree

Status: open
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** G17. With four aggregators and four leaves, a request that every leaf fails with `kInternal` runs 16 times in the last tier, in place of at most five.
Each aggregator passes `parent`, but gathers through a second client of the same user and daemon. The manual excepts only the priority of such a gather.

**Cause.** `GatherLayer::HandleRequest` in `src/core/gather/gather_layer.cc` looks for the parent among the calls of the same client, and only `ShareTreeVersion`
also looks among those of the user. So `GatherLead::Start` clears `parent_call_id` and `failover_count`, and the nested failovers are never reported to the root.
By the code, another user's client and another node do the same, and such a gather also stays a hedge after its parent's promotion. Those were not run.

**Tests.** `clients/nested_gather_of_other_client_multiplies_failovers`: broken in 3 of 3 runs, and its control in 0 of 3. Single rounds of the control show K1917.

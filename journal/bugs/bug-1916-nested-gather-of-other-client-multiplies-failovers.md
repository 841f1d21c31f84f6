# K1916: A nested gather through another client shares no failover limit with its tree

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** G17. With four aggregators and four leaves, a request that every leaf fails with `kInternal` runs 16 times in the last tier, in place of at most five.
Each aggregator passes `parent`, but gathers through a second client of the same user and daemon. The manual excepts only the priority of such a gather.

**Cause.** `GatherLayer` looked for the parent among the calls of the same client, and only `ShareTreeVersion` also looked among those of the user.
So `GatherLead::Start` cleared `parent_call_id` and `failover_count`, and the nested failovers were never reported to the root.

**Fix.** `CallServer::FindParentCall` is the one lookup, for the version, the failovers, the hedge's priority and demotions. A gather of another user or on another node still has no parent there, and so has failovers of its own.

**Tests.** `NestedFailoverTest.GathersOfAnotherClientShareThemToo`, and `clients/nested_gather_of_other_client_multiplies_failovers`.

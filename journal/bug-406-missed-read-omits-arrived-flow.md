# K406: After a restart, `Read` of a missed coflow neither returns a flow nor names it as missing

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the core.

**Symptom.** Promise S19. Of three hosts, one is down and the receiver has restarted. One of a coflow's two flows arrives, and
the coflow misses. `Read` returns flow 0 and names flow 1. After another restart of the receiver, a plain `Read` succeeds with no
flow, and names only flow 1 as missing. No disk fails, and nothing was released.

**Cause.** The receiver was not elected, so its facts were deferred, but its log has the list of missing flows. After the restart
the holding is suspended, and `Inventory::RecordOutcome` empties its manifest and keeps `missing_flows`.
`Readers::AdvanceRead` takes a non-empty `missing_flows` for the whole list.

**Fix.** eca1183 resets `missing_flows` when a holding is suspended. That `Read` now fails with `missed`, and asks for `flow_ids`.

**Tests.** `history/missed_read_omits_arrived_flow`.

# K1904: After a zone fails link by link, a receiver elsewhere cannot read an acknowledged coflow

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Promise** S6 and `docs/stored-coflows.md#lost-hosts`: with a lost lead, `Read` gives `outcome_unknown` only if the witnesses have no success, have restarted since, or the cluster has two hosts.

**Symptom** Nine hosts are in three zones. The lead's zone loses its link to the zone of a synced receiver. The coflow completes through the other two witnesses, and a `Send` succeeds. Two seconds later the lead's zone is cut off
wholly. For the whole 60 s of the test, `Read` on that receiver gives `outcome_unknown`, although no host has restarted and the repair gauges of both remaining zones are 0.
If all three witnesses got the success from the lead, the same `Read` succeeds after about 20 s.

**Cause** By the code. `OutcomeSearch::IsSuccessFinal` (`src/core/retention/outcome_search.cc`) needs a write quorum of the *current* witnesses to have the success from the lead itself. A commit needs only two witnesses, and with three zones
one of them can be in the lead's zone. After the deputy has replaced that one, only one has `is_from_lead`, so the success is never final. `src/core/retention/README.md` has that rule, but the manual does not. The other receiver,
and the sender whose `Send` succeeded, know the outcome, but nobody asks them.

**Fix** A witness with a success names up to eight other receivers. The search asks those and up to eight holders. If any host has recorded the success as a receiver or a holder, the lead has committed it,
and the newest version on a read quorum of the witnesses is final. It stays unknown if no such host responds, or all run 0.7.0.

**Cost** Two trailing fields of LeadFact. If a success is not final and one of those hosts is silent, the error of `Read` comes after `outcome_timeout`.

**Tests** `LostLeadTest.SuccessThatAnotherReceiverOrAHolderHasRecordedIsFinal`, `fleet/zone_cut_hides_acknowledged_success`.

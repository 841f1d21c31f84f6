# K1904: After a zone fails link by link, a receiver elsewhere cannot read an acknowledged coflow

Status: open
Severity: other

**Found by** the independent, model-run test of the core.

**Promise** S6 and `docs/stored-coflows.md#lost-hosts`: with a lost lead, `Read` gives `outcome_unknown` only if the witnesses have no success, have restarted since, or the cluster has two hosts.

**Symptom** Nine hosts are in three zones. The lead's zone loses its link to the zone of a synced receiver. The coflow completes through the other two witnesses, and a `Send` succeeds. Two seconds later the lead's zone is cut off
wholly. For the whole 60 s of the test, `Read` on that receiver gives `outcome_unknown`, although no host has restarted and the repair gauges of both remaining zones are 0.
If all three witnesses got the success from the lead, the same `Read` succeeds after about 20 s.

**Cause** By the code. `OutcomeSearch::IsSuccessFinal` (`src/core/retention/outcome_search.cc`) needs a write quorum of the *current* witnesses to have the success from the lead itself. A commit needs only two witnesses, and with three zones
one of them can be in the lead's zone. After the deputy has replaced that one, only one has `is_from_lead`, so the success is never final. `src/core/retention/README.md` has that rule, but the manual does not. The other receiver,
and the sender whose `Send` succeeded, know the outcome, but nobody asks them.

**Fix** Also ask the holders and the other receivers that the lead's fact names, since an announced success is committed. Otherwise state the case in the manual.

**Tests** `tests/reproductions/fleet/zone_cut_hides_acknowledged_success.py`: broken in 3 of 3 runs; the control held in 2 of 2.

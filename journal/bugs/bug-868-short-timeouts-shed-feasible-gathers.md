# K868: Gathers whose timeout is below the handler's time get feasible ones shed

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** R7, B14: a handler takes 30 ms, and most workers are idle. One job calls it with a timeout of 20 ms. Of another job's
gathers with 300 ms, for the same user and service, 29% to 94% were shed.

**Cause.** From reading the code: an expiry counts as a delay of the whole mean timeout, whatever its own timeout was, and a
threshold applies to every timeout.

**Fix.** An expiry is a lower bound on the delay, and one below the baseline is no sample. A threshold binds only the queries for
which the controller's peak delay would be a queue; see [admission.md](../admission.md#short-timeouts). An earlier attempt gave gathers
whose timeout was below every recent delay a separate controller, which was not shared. Many leads then no longer recovered from a real
overload (K969), and one fast gather a second defeated it.

**Cost.** One trailing field in the Threshold frame. A lead that has never had a reply knows no baseline, so its gathers are still bound if their
timeout is under 7 times the infeasible one, until the first of them passes the threshold.

**Tests.** `SheddingTest.TimeoutsBelowTheHandlersTimeShedNoFeasibleGather`. Scripts: `gather/short_timeouts_shed_feasible_gathers` and
`gather/fast_gather_restores_needless_shedding`.

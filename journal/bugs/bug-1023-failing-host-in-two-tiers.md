# K1023: A host that fails in two tiers fails nested gathers that have healthy replicas

Status: fixed
Severity: other

**Found by** an independent, model-run test on real daemons, before the release. The machine was heavily loaded.

**Symptom.** Hosts serve both tiers of a tree, and every call in one of three zones fails. 54 of 60 queries completed, against all in 0.6.0.

**Cause.** The root's failover forbade any failover in its nested gather, which could meet the same zone.

**Fix.** A call below a failover has [one of its own](../failover-limits.md) while the budget is full. All 60 complete.

**Tests.** `tests/reproductions/gather/failing_host_in_two_tiers_fails_queries.py`.

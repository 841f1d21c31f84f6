# K1021: An upgraded lead does not repair the lost replies of 0.6.0 shards

Status: fixed
Severity: other

**Found by** an independent, model-run test on real daemons, before the release. The machine was heavily loaded.

**Symptom.** With 60 shards on hosts of 0.6.0 and 5% of their replies lost, an upgraded lead completed 41 of 80 gathers, and a lead of 0.6.0 all.

**Cause.** Only a frame that 0.6.0 never sends proved the loss of a reply, so the [retry budget](../recovery-budgets.md) stayed empty.

**Fix.** The reply of such a host to a retry counts as a loss. All 80 complete.

**Tests.** `tests/reproductions/gather/upgraded_lead_does_not_repair_lost_replies.py`.

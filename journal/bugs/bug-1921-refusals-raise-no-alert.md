# K1921: Gathers and stored coflows that their lead refuses for a limit raise no alert

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** A lead refuses gathers with `resource_exhausted`, for the bytes of their requests or for `max_coflow_count`. `coflow_outcomes_total` counts none of them, and neither does
`coflow_coflows_refused_total` in the case of the count. So `CoflowErrors`, which the manual promises for over 1% of refusals, stays silent while three quarters of the gathers fail. The same holds for
the `Open` of a stored coflow beyond ten times `max_coflow_count`. A refusal for the storage quota or a drain is counted. This breaks O22 and O23.

**Cause.** `GatherLead::Start` (`src/core/gather/gather_lead.cc`) returns the error of `CheckRequest` before any outcome is recorded. K1746 is the same mistake for the resolver's error, a few lines later.
A stored coflow gets an outcome only from its `LedCoflow`, which the lead does not create when its table is full.

**Fix.** Both record a miss with `refused`, as does a gather beyond the limit of those that wait for the directory. An `Open` that is repeated counts at each refusal.

**Tests.** `RefusalOutcomeTest`, and `operations/refused_gathers_raise_no_alert`, also with `--limit gathers` and `--limit stored`.

# K74: After a restart of the lead, `Open` succeeded and opened nothing

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom**: With a spec from before the restart, `Open` succeeded, and every `Send` got `outcome_unknown`.

**Cause**: The lead took an unknown coflow of an earlier incarnation for one that it had opened and forgotten, or had
yet to restore.

**Fix**: Such an `Open` waits for the recovery. It then fails with `outcome_unknown`, unless the lead has restored the
coflow or has recorded its outcome as a receiver. The lead cannot open it, because an earlier incarnation may have
announced its miss.

**Cost**: A repeated `Open` of a coflow that a restarted lead has forgotten now fails, unless the lead holds its flows.

**Tests**: `LeadRecoveryTest.OpenFailsIfTheLeadHasRestartedSinceCreateSpec`,
`LeadRecoveryTest.RepeatedOpenOfAForgottenCoflowSucceedsWhereItsFlowsAre`;
`tests/reproductions/status/open_succeeds_without_effect.py`.
`tests/reproductions/history/open_succeeds_without_effect.py`.

# K483: Just after a restart, the lead's status of a wide missed coflow named no absent flow

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of stored coflows, in the fix of K332.

**Symptom**: A `GetStatus` that was pending while the lead restarted returned `missed` with empty `late_flows`, for
5,000 flows or more.

**Cause**: The restored coflow answered queries while its list was still being rebuilt in slices.

**Fix**: The recovery restores a coflow and its list in one step.

**Cost**: That step blocks the event loop in proportion to the list's length, once after each restart.

**Tests**: `LeadRecoveryTest.FirstStatusAfterARestartNamesEveryFlowOfALongList`;
`tests/reproductions/history/restarted_lead_names_no_late_flow.py`.

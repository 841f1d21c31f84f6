# K126: If a lead was lost for good, neither retention nor `prune` freed its flows

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom**: The flows stayed, a drain of the receiver never ended, and after an old disk `unrepaired_flows` stayed
above 0.

**Cause**: A sealed holding waited for its lead without end. A suspended one went on monitoring its holders.

**Fix**: Once `removed_host_ids` lists the lead and it is silent, the outcome is recorded as unknown. That starts the
retention, and lets `prune` release the flows. A suspended holding monitors no host.

**Cost**: The operator must declare the removal, since a cluster file that merely lacks the lead may be outdated. The
two `lost_lead` scripts now do so.

**Tests**: `OutcomeTest.RetentionStartsAtTheDeclaredRemovalOfTheLead`. Scripts:
`tests/reproductions/history/lost_lead_leaks_flows.py`,
`tests/reproductions/history/old_disk_keeps_repair_gauge_nonzero.py`,
`tests/reproductions/retention/lost_lead_disables_retention.py`.

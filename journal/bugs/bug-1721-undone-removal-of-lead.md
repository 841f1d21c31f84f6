# K1721: After a lead's removal is undone, a receiver erases a running coflow's flows

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promises B1, S29 and O19. A lead is in `removed_host_ids` for 6 s. A receiver's retention then expires, or `coflow prune` releases its
flows. The coflow completes, and `Read` gives `not_found`. An unsealed receiver stayed closed, and senders kept the lowest priority.

**Cause.** The removal finished each view for good, started the retention, and spread `is_lead_lost` to other hosts.

**Fix.** A removal makes the outcome unknown on that host alone. When the lead is listed again, the views query it, and the holdings resume. After a
restart, the lead's list resumes an unsealed one. The retention of a sealed manifest starts only when the coflow can no longer run. A receiver whose
flows were released during the removal refuses the coflow, which then misses.

**Cost.** With a removed lead, a retention starts at the deadline plus a fifth of the timeout, and with `finish_late` 1.2 times `copy_retention`
later. `coflow prune` still frees the flows at once. A lead that succeeds before that refusal arrives leaves a `Read` with `not_found`.

**Tests.** `RevokedReportTest.RetentionDoesNotRunWhileARemovedLeadCanSucceed`,
`RevokedReportTest.UnsealedReceiverGoesOnOnceTheRemovalOfItsLeadIsUndone`, `RevokedReportTest.ReleaseDuringTheRemovalOfTheLeadFailsTheCoflow`,
`history/undone_removal_of_lead_expires_flows`.

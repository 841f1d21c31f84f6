# K123: A restarted lead did not resume a coflow whose list named a removed host

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom**: After a move and the removal of the lost receiver, the coflow stalled at the lead's next restart. After the
removal of a sender, a watch got `missed` and then `invalid_argument`.

**Cause**: The recovery and a repeated `Open` checked the original list against the present cluster.

**Fix**: Only the first `Open` checks the hosts. A request for a coflow whose lead is declared removed had the same
mistake, and now fails with `outcome_unknown`.

**Tests**: `LeadRecoveryTest.CoflowOfARemovedLeadHasAnUnknownOutcome`,
`LeadRecoveryTest.MovedCoflowResumesAfterItsLostReceiverIsRemoved`,
`LeadRecoveryTest.WatchOfAMissedCoflowOutlivesTheRemovalOfASender`;
`tests/reproductions/status/lead_restart_after_host_removal.py`.
`tests/reproductions/history/moved_coflow_stalls_after_host_removal.py`.

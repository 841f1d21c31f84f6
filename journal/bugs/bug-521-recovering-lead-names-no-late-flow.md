# K521: Just after a restart, a lead that was also the receiver named no absent flow of most missed coflows

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S19; it is what remained of K483. A lead received 30 bulk coflows of 400 flows, which missed. Of the
calls of `GetStatus` that reached the restarted daemon before its catch-up ended, 20 returned `missed` with empty
`late_flows`.

**Cause.** The receiver's recovery learned of the miss before the lead's recovery had restored the list of flows.

**Fix.** Whichever role learns of the miss of a bulk coflow, its lead reports it only once it has restored that
coflow, or has finished its recovery.

**Cost.** While a restarted lead cannot catch up, such a watch waits, and `GetStatus` and `Cancel` fail with
`unavailable`.

**Tests.** `LeadRecoveryTest.LeadThatIsAlsoTheReceiverNamesLateFlowsDuringItsRecovery`. Script:
`history/recovering_lead_names_no_late_flow`.

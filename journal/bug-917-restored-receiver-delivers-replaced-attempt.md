# K917: A receiver that is restored with its witnesses delivers a replaced attempt as complete

Status: partly fixed
Severity: wrong answer
Remaining: It still does if the lead has lost the success too and adopts it, or the coflow is short.

**Found by** seed 74060046 of the simulator's `many-disks` campaign.

**Symptom.** `P1/two-attempts`, beyond the fault model. A receiver seals one attempt, loses its disk and seals another, which the success
accepts. It and its witnesses then return to disks with the first manifest, and `Read` returns that as `complete`.

**Cause.** A success did not say which manifest it had accepted.

**Fix.** The Report of a synced bulk coflow has the manifest's digest. If that receiver or the lead has restarted, the lead commits the
digest with the success, and it and its witnesses send it with the status. A holding with another digest is quarantined: `Read` fails with
`data_loss`, and a repeated `Send` with `outcome_unknown`.

There is no digest for a short coflow, from a receiver that runs 0.5.0, or if the lead has lost the success too and adopts it. K2 lists
those cases.

**Cost.** 9 bytes in such a Report, and one more fact for each 32 receivers after a restart.
`LeadRecoveryTest.LongListSurvivesTheLossOfTheDiskAndIsErasedAfterTheSuccess` counts that fact.

**Tests.** `RestoredLeadTest.RestoredReceiverDoesNotDeliverAReplacedAttemptAsComplete`, which failed without the fix. The seed passes.
`operations/adopted_success_delivers_replaced_attempt` is expected to fail.

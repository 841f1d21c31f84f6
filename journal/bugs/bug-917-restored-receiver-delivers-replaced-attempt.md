# K917: A receiver that is restored with its witnesses delivers a replaced attempt as complete

Status: fixed
Severity: wrong answer

**Found by** seed 74060046 of the simulator's `many-disks` campaign.

**Symptom.** `P1/two-attempts`, beyond the fault model. A receiver seals one attempt, loses its disk and seals another, which the success
accepts. It and its witnesses then return to disks with the first manifest, and `Read` returns that as `complete`.

**Cause.** A success did not say which manifest it had accepted.

**Fix.** If a receiver or the lead has restarted, the receiver's Report has the manifest's digest. The lead commits the
digest with the success, and it and its witnesses send it with the status. A holding with another digest is quarantined: `Read` fails with
`data_loss`, and a repeated `Send` with `outcome_unknown`.

Such a success also has a flag wherever it is stored or relayed. A receiver then takes it only from the lead or its witnesses. A lead that has lost
the success and adopts it has no digests, so each receiver that has not recorded the success quarantines its holding. `Read` there fails with
`outcome_unknown`, and `allow_unknown_status` reads the flows. If no responding host knows the success, the coflow gets a second one, which is K2.
Hosts that run 0.5.0 send neither the digest nor the flag.

**Cost.** 9 bytes in the Report of a bulk coflow, and one more fact for each 32 receivers after a restart.
`LeadRecoveryTest.LongListSurvivesTheLossOfTheDiskAndIsErasedAfterTheSuccess` counts that fact. An adopted success with the flag quarantines
the accepted attempts too.

**Tests.** In `RestoredLeadTest`: `RestoredReceiverDoesNotDeliverAReplacedAttemptAsComplete`, `ReplacedAttemptOfAShortCoflowIsNotDeliveredAsComplete` and
`AdoptedSuccessDoesNotAcceptAManifestThatMayHaveBeenReplaced`. Each failed without its part of the fix. Script:
`operations/adopted_success_delivers_replaced_attempt`.

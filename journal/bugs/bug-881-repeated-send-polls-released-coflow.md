# K881: A repeated `Send` polls for a minute after a repeated `Release`

Status: fixed
Severity: other

**Found by** seeds 72050078 and 72090037 of the simulator's `long-outages` campaign.

**Symptom.** P4. After a partition of over `retry_period`, jobs repeat a `Release` and a `Send` that had failed. The `Send` has no result
after 45 s.

**Cause.** The receiver has forgotten its manifest. The repeated `Release` records the success again, without one. It then answered each
Offer with `pending`, because it can neither accept the attempt nor let the sender erase its copy without a check that it is the current
daemon. The sender counts each Receipt as progress, so it polled until that record expired. A retained success whose manifest is lost gave
the same Receipts.

**Fix.** A receiver that has recorded a success and cannot judge an attempt says that its outcome is unknown. The `Send` fails with
`outcome_unknown`, and the sender keeps its copy.

**Cost.** None.

**Tests.** `RepeatedSendTest.EndsAlthoughARepeatedReleaseHasRecordedTheSuccessAgain`, which failed without the fix, and both seeds.

# K64: With `finish_late`, a release was undone 62 s after a short partition

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom**: The job released a coflow that was still running. The senders repeated their `Send`s, and the flows were
delivered again.

**Cause**: The record of the release expired after `retry_period`, while the lead still sent the flow list.

**Fix**: Without a final outcome the record lasts as long as the coflow can run. The receiver answers a list or an Offer
by refusing the coflow, which ends it at the lead.

**Cost**: Such a record can take a table entry for `copy_retention`.

**Tests**: `OutcomeTest.ReleaseLastsWhileTheCoflowCanFinishLate`. Scripts:
`tests/reproductions/history/finish_late_undoes_release.py`.

# K485: After a lead was drained and removed, its witness could not drain while a past receiver ran 0.5.0 or was down

Status: fixed

Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom**: A regression from the fix of K445, in no release. The witness's drain stayed at "is a witness of 1 host".

**Cause**: The lead wrote `is_acknowledged` some seconds after a success, and its drain did not wait for that. The
witnesses took the success for unrecorded.

**Fix**: A lead's drain ends only once it has committed that flag for every success. The flag no longer waits for
watchers.

**Cost**: A drain can take a few seconds longer. A lead that still runs 0.5.0 does not wait, so its
witnesses' drains can need the receivers upgraded.

**Tests**: `LostLeadTest.DrainedLeadLeavesItsWitnessesNoSuccessToKeep`. Script:
`tests/reproductions/history/drained_lead_blocks_witness_drain.py`.

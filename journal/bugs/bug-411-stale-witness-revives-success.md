# K411: After a lead's removal, a stale witness turned a missed coflow into a complete one

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the core.

**Symptom**: A regression from the fix of K7, in no release. A success reached one witness, which stopped. The lead
returned with an empty disk, announced a miss, forgot it and was removed. `Read` then reported `complete`.

**Cause**: The search took the newest version in any response, and the erasure of the miss left none that was newer.

**Fix**: A response has its replica's watermark, which shows the erasure. Every remaining witness must respond, and a
read quorum must have a watermark, so replicas that were freed count for nothing.

**Tests**: `LostLeadTest.SupersededSuccessOfARemovedLeadDoesNotCount`. Script:
`tests/reproductions/history/stale_witness_revives_success.py`.

# K55: A Release overtakes the same client's earlier Read, so the flows are never delivered

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** A2, A17: a Release overtakes the same client's earlier Read, so the flows are never delivered. The job issues read and then release without a wait between them. That works up to 4,096 flows, which the control uses. With 30,000 flows the read fails with not_found.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/clients/release_overtakes_read.py`, expected to fail.

# K1877: `coflow explain` blames the lead for a shard that no host serves

Status: open
Severity: other

**Found by** the independent, model-run test of the manual's use cases.

**Symptom** The shard is listed as failed on the lead, which never had it.

**Cause** The resolver gives such a shard the local host as its replica.

**What remains** Record no host for it in the outcome. No fix has been tried.

**Tests** `tests/reproductions/operations/explain_blames_lead_for_unserved_shard.py`, which is expected to fail.

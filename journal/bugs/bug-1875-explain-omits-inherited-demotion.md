# K1875: `coflow explain` gives no reason for an inherited demotion

Status: open
Severity: other

**Found by** the independent, model-run test of the manual's use cases.

**Symptom** The timeline of a nested gather shows a demotion that nothing explains.

**Cause** `DemoteWithParent` records no cause.

**What remains** Record it in the outcome. No fix has been tried.

**Tests** `tests/reproductions/operations/explain_omits_inherited_demotion.py`, which is expected to fail.

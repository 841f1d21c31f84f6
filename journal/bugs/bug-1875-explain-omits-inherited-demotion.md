# K1875: `coflow explain` gives no reason for an inherited demotion

Status: fixed
Severity: other

**Found by** the independent, model-run test of the manual's use cases.

**Symptom** The timeline of a nested gather shows a demotion that nothing explains.

**Cause** `DemoteWithParent` records no cause.

**Fix** The outcome records that the demotion was inherited, and `explain` refers to the root.

**Tests** `NestedGatherTest.OutcomeRecordsOnlyAnInheritedDemotion`, `ExplanationTest.NamesAnInheritedDemotion`. Script: `operations/explain_omits_inherited_demotion`.

# K2057: The release of a flow succeeds without a record if the lead is removed before its list arrives

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for undone removals, and by `UndoneRemovalTest`.

**Symptom** A `Release` of flow ids waits on a receiver that has no holding. It succeeds once the lead is removed. After the undo, `Read` returns those flows. 0.7.0 has the bug too.

**Cause** `Readers::CheckReleasedFlows` took every finished view for the end of the coflow.

**Fix** That `Release` fails with `kOutcomeUnknown` while the coflow can run, as every later request on such a host does.

**Tests** `RevokedReportTest.ReleaseOfAFlowFailsIfTheLeadIsRemovedBeforeItsListArrives`, `history/undone_removal_ignores_release_without_list`.

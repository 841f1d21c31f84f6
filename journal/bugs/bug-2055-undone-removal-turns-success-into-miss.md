# K2055: After an undone removal of the lead, a complete coflow is reported as missed

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for undone removals. The fix of K1992 had caused it, and it was in no release.

**Symptom** The lead's disk is full, so only its witnesses have a success. A receiver accepts it from them, and the job releases the flows. The lead is removed for longer than `copy_retention`, and returns. `Watch` then reports a miss.

**Cause** The disk had the synced version, so the lead kept its fact of the running coflow and resumed it. But a success can be final without the lead's disk.

**Fix** The lead keeps the fact of a running coflow only if its disk has every change up to the erased version. Otherwise the outcome is unknown, as in 0.7.0.

**Tests** `LostLeadTest.SuccessDoesNotBecomeAMissAfterAnUndoneRemovalOfTheLead`, `history/undone_removal_turns_success_into_miss`.

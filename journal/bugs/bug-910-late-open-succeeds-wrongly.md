# K910: The first `Open` of a `finish_late` coflow succeeds after its deadline, despite a restart or a drain

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** After a restart of the lead, such an `Open` succeeds although nothing can run. On a drained lead it succeeds, and the coflow
runs (O2).

**Cause.** A `Send` had made the lead record a miss without a list. `LedCoflow::Open` did not check whether that restored entry could run,
and applied a refusal only before any miss.

**Fix.** It fails with `outcome_unknown` in the first case, and applies a refusal until the outcome is final.

**Cost.** None.

**Tests.** `EndedCoflowTest.FirstOpenFailsAfterAMissAndARestart` and `DrainingLeadRefusesAFirstOpenAfterTheDeadline`, which failed without
the fix. Scripts: `history/late_open_succeeds_without_effect`, `history/drained_host_opens_late_coflow`.

# K909: Releases by id stall a short or recomputable `finish_late` coflow

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S20. A receiver that is cut off from the lead releases each of its flows. After the heal the coflow neither finishes nor fails.

**Cause.** The view that reports a released, sealed holding (K824) existed only for coflows that can resume.

**Fix.** It exists for every `finish_late` coflow.

**Cost.** None.

**Tests.** `EndedCoflowTest.ReleasesOfAllSingleFlowsLetACoflowThatCannotResumeFinishLate`, which failed without the fix, and
`history/release_stalls_short_late_coflow`.

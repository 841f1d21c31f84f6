# K410: A `Release` of a flow that has not arrived succeeds, and the flow is delivered later

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the core.

**Symptom.** Promise S9. While the lead of a `finish_late` coflow is silent past the deadline, the job releases one flow that the
receiver does not have yet. `Release` succeeds. The coflow then finishes, and `Read` returns that flow. `run_load.py
--irregular-share 0.4` shows it too.

**Cause.** `Readers::AdvanceRelease` proceeds once the lead is silent, and `Inventory::ReleaseFlows` skips an id that the manifest lacks,
so nothing records the release. The same holds if there is no holding yet.

**Tests.** `history/release_of_absent_flow_is_ignored`, expected to fail.

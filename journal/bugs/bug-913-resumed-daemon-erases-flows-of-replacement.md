# K913: A resumed daemon erases what its replacement committed while catching up

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** B4, S3. A daemon is paused and replaced. The replacement acknowledges flows during its catch-up, and is killed. The first
daemon resumes, reports that another has run, and after its restart those flows are gone.

**Cause.** The replacement had given the witnesses no watermark, so the first daemon was elected again, and found the other's versions only
at the end of a scan. Until then it wrote facts and advanced its watermark under the new epoch.

**Fix.** A witness's vote names the highest epoch of its facts. An election meets every write quorum, so the daemon resigns before it uses a
new epoch.

**Cost.** A trailing field of WitnessState, while that epoch is above the watermark. A witness that runs 0.5.0 does not send it.

**Tests.** `DuplicateDaemonTest.ResumedDaemonErasesNothingThatItsReplacementCommittedWhileCatchingUp`, which failed without the fix, and
`operations/resumed_host_erases_flows_of_replacement`.

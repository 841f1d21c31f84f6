# K66: A new witness counted before its watermark was synced

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom.** A restored backup undid a release, although the gauges had been 0.

**Cause.** A witness saved its watermark 5 s after it had acknowledged it.

**Fix.** It syncs the first watermark of each session before it acknowledges it.

**Cost.** One more sync for each session.

**Tests.** `QuorumTest.NewWitnessLagsUntilItsWatermarkIsDurable`,
`tests/reproductions/status/release_undone_by_unsynced_watermark.py`.

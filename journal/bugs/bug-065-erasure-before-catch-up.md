# K65: Crashes alone undid a release

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom.** With three hosts, a released flow was delivered again.

**Cause.** A host that had not caught up erased the fact of a release. It had no watermark, so its next
incarnation adopted a stale manifest.

**Fix.** `FactLog` defers erasures until it has caught up, and an election needs a read quorum.

**Cost.** See K28. The script now ends at the refused coflow, so only the simulator reaches the erasure.

**Tests.** `QuorumTest.ReleaseIsNotErasedBeforeTheCatchUp`,
`tests/reproductions/status/release_undone_by_crashes.py`.

# K972: A shard evicts the unsent replies of a caller that has resumed

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** R5, B14; caused by the fix of K962. One second after a paused job had resumed, a shard evicted its replies for another lead's calls. 47 handlers ran for 24 shards, and the gather missed.

**Cause.** A shard learned that the pause had ended only from its next report, and the intervals between those double.

**Fix.** When the caller resumes, the lead sends a status to each call that it has told of the pause. In case that is lost, such a call is reported every second, so the pause then ends within 1.25 s.

**Cost.** Two small frames a second for each unsent reply of a paused caller.

**Tests.** `UnsentReplyTest.StaysOnceItsCallerHasResumed` and `StaysIfTheNoticeOfTheResumptionIsLost` fail without the fix. Script: `gather/resumed_caller_loses_replies`.

# K52: A host with an empty disk took itself for new

Status: partly fixed

**Found by** the independent, model-run test of statuses, and a review of the code.

**Symptom.** Its flows were lost if its witnesses ran without their data directories, or if its cluster file
listed no other host.

**Cause.** It created a first set, caught up with nobody, and later overwrote its real witnesses.

**Fix.** An owner that has never had a fact, and meets a newer set that has had some, stores that set and
refuses stored coflows until its restart, which recovers the flows. **Still open:** if it has led or received
a stored coflow in between, the two histories use the same versions, and flows of either can be lost. Merging
them needs an id for each history, which was not attempted.

**Cost.** One more restart of that daemon. Until then its requests fail with `unavailable`.

**Tests.** `QuorumTest.EmptyHostThatTookItselfForNewErasesNothing`,
`tests/reproductions/status/storeless_witness_loses_flow.py`.

# K887: After long, overlapping faults, `lagging_witnesses` can stay at 1

Status: fixed
Severity: other

**Found by** seeds 74030091, 74070101 and 75050025 of the simulator's `durability` campaign.

**Symptom.** O5. One host still reports a lagging witness 180 s after the heal.

**Cause.** There were two. In seed 74070101, a witness's response to a request for a session was lost, and it later discarded its replica,
which ends the session. It answered each repetition of that request without a session, so it was never filled, and no change of that owner's
witnesses could finish. In the other seeds, an owner that has never had a fact had stopped its retries to a lost witness, and never learned
of its return.

**Fix.** A witness starts a session whenever one is requested and it has none. A scrape of the metrics repeats the unanswered requests of an
owner without facts.

**Cost.** None. In the second case the first scrape after the heal can still count the witness.

**Tests.** The two tests of `LaggingWitnessTest`, which failed without the fixes, and `status/gauge_stays_nonzero_after_heal`.

# K833: After a removal on 0.5.0, a rolling upgrade can still stop with `lagging_witnesses` at 1

Status: fixed
Severity: other

**Found by** the independent, model-run test of operations.

**Symptom.** O5; it is what K701 left. One upgraded witness has the removed host's replica, another has discarded it, and the
third runs 0.5.0.

**Cause.** The deputy is elected, but cannot catch up without the third witness, which ignores it.

**Fix.** The rule of K701 now also covers the catch-up of such a deputy.

**Cost.** Until the last upgrade, the watermark of that owner can be on one host while the gauges are 0.

**Tests.** `QuorumTest.DeputyThatNeedsAWitnessThatIgnoresItIsNotLagging`, which failed without the fix. Script:
`operations/upgrade_waits_for_discarded_replica`.

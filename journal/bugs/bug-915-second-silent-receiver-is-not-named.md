# K915: A second silent receiver is never named

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** A12. While one receiver is silent and not moved, watchers get no `unreachable_host` for another.

**Cause.** The lead named one receiver until it responded or was moved.

**Fix.** It names each silent receiver in turn, at least half of `outcome_timeout` apart. When the one named last responds or is moved,
another that is still silent is named again.

**Cost.** None.

**Tests.** `SilenceTest.EachOfTwoSilentReceiversIsNamedOnce`, which failed without the fix, and `history/second_dead_receiver_is_not_named`.

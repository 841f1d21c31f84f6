# K82: When 140,000 coflows missed together, their own lead reported `outcome_unknown`

Status: fixed

**Found by** the independent, model-run stress test.

**Symptom**: Every watch on the lead failed, with no fault. A pause of the lead across a deadline had the same effect on
one coflow, also with `finish_late`.

A `finish_late` coflow whose lead is silent for 4 s after the deadline still fails the `Send`s on other hosts with `outcome_unknown`, and
finishes only if the job repeats them, as the guarantees say.

**Cause**: A view called the lead silent 4 s after the deadline, by the clock. That included the time in which its own
host was paused or busy, and in which the misses waited behind other commits.

**Fix**: A view adds up its silence in steps of 1 s, each of which needs a turn of the event loop. A lead whose commits
are progressing keeps responding as the deciding one.

**Tests**: `SilenceTest.MissAfterAStallOfTheLeadIsNotUnknown`, `SilenceTest.PausedLeadDoesNotCallItselfSilent`;
`tests/reproductions/stress/many_misses_become_unknown.py`.

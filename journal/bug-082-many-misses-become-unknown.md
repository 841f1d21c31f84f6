# K82: When many running coflows miss together, their lead reports outcome_unknown, with no fault

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/stress`.

**Symptom.** When many running coflows miss together, their lead reports outcome_unknown, with no fault. A job opens 140,000 coflows with a 30 s timeout, which is within max_coflow_count and the user's share of it. Each lacks one of its two flows, so each must end as missed. The control has 5,000.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/stress/many_misses_become_unknown.py`, expected to fail.

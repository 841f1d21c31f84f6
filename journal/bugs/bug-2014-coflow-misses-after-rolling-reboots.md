# K2014: A new coflow sometimes misses just after rolling reboots

Status: open
Severity: other

**Found by** `fleet/rolling_reboots_after_upgrade`, on a busy machine.

**Symptom** Seconds after the last rack's start, with all repair gauges at 0, one to three of twelve new coflows miss a deadline of 5 s. No acknowledged flow is lost.
That happened in 2 of 6 runs with the fixes for undone removals, and in 1 of 3 runs without them.

**Cause** It is not diagnosed.

**What remains** No fix has been tried.

**Tests** `tests/reproductions/fleet/rolling_reboots_after_upgrade.py` fails in about one run of three.

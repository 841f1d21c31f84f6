# K2014: A new coflow sometimes misses just after rolling reboots

Status: open
Severity: other

**Found by** `fleet/rolling_reboots_after_upgrade`, on a busy machine.

**Symptom** Seconds after the last rack's start, with all repair gauges at 0, one to three of twelve new coflows miss a deadline of 5 s. No acknowledged flow is lost.
That happened in 2 of 6 runs with the fixes for undone removals, and in 1 of 3 runs without them.

**Cause** It is not diagnosed.

**What was tried** At 8866c782 it did not recur in 24 runs, at load averages of about 80 on 32 CPUs; 20 of those had one round, and two CPUs each. In 40 seeds of the same steps in the simulator,
all 480 new coflows completed within 124 ms. No change is known to have fixed it, and the failed runs left no logs. `--log-directory` keeps them, and the script prints each miss's reason.

**Tests** `tests/reproductions/fleet/rolling_reboots_after_upgrade.py`, which now rarely fails, if at all.

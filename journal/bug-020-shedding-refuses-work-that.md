# K20: Shedding refuses work that would be on time

Status: open

**Found by** the checks of release 0.5.0.

**Symptom**: In seed 9359 of the performance campaign (simulator), CPUs at 53% of their capacity lose up to 47% of their time. Of
11,211 gathers, 603 are refused and 10,392 are on time; without shedding, 10,941 are. Release 0.5.0 also shed 75% of the stored fan-ins
of 512 daemons on one disk, a quarter of the gathers on 2,000 hosts with one replica, and a light user's queries beside a heavy user.
Those three were not measured again.

**Cause**: The lead sees only end-to-end delays. A few slow queries in a row, as after a burst or a stall, look like the start of an
overload; see [what limits the controller](shedding.md#the-standing-delay). Two other causes are fixed as K139 and K178.

**Fix**: None. Every setting of the controller that reacted later lost more in real overloads.

**Tests**: `tests/reproductions/gather/shedding_refuses_feasible_gathers.py`, expected to fail.

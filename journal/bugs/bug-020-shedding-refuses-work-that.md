# K20: Shedding refuses work that would be on time

Status: open

**Found by** the checks of release 0.5.0.

**Symptom**: In seed 9359 of the performance campaign (simulator), CPUs at 53% of their capacity lose up to 47% of their time. Of
11,211 gathers, 603 are refused and 10,392 are on time; without shedding, 10,941 are. Release 0.5.0 also shed 75% of the stored fan-ins
of 512 daemons on one disk, a quarter of the gathers on 2,000 hosts with one replica, and a light user's queries beside a heavy user.
Those three were not measured again.

**Cause**: The lead sees only end-to-end delays. A few slow queries in a row, as after a burst or a stall, look like the start of an
overload; see [what limits the controller](../shedding.md#the-standing-delay). Two other causes are fixed as K139 and K178.

**Fix**: None. Every setting of the controller that reacted later lost more in real overloads. A trace of seed 9359 shows the
proportional term shedding: a burst multiplies the running count, and the threshold falls to 1% for milliseconds while the integral term sheds nothing.
An attempt left that term out until the integral term had fallen by a given depth, or the predicted queueing exceeded a limit. On time, in percent:

| Limit, depth | Seed 9359 | Seeds 9060 to 9109 | Seed 9064, an overloaded CPU | `OverloadTest` |
|---|---|---|---|---|
| Unchanged | 92.8 | 90.73 | 73.0 | Passes |
| 1.3, 0.7 | 96.7 | 90.48 | 66.8 | Fails |
| 2.5, 0.3 | Not run | 90.51 | 64.3 | Not run |
| 2.5, 0.1 | 95.2 | Not run | Not run | Passes |

That would make the script hold, but loses more gathers than it saves, so it was not kept.

With the [concurrency limit](../concurrency-limit.md), one stall of a busy lead counts as one sample, and seed 9359 sheds too little to matter (97.9% on time, against 98.0%). But a false start now costs more: without that
change the seed had 70% to 74%, since the limit then follows the mean delay, which the noise keeps above the target. Seed 21015 has 46% on time (12% to 47% with small changes of the controller), against 41% without shedding.
Of seeds 9360 to 9379, shedding costs 9369 3.6 points and 9371 2.0, and the others under 1.

The shedding for single slow hosts on a noisy fleet had another cause, which is [fixed](../needless-shedding.md). That entry also has the cause of seed 21015, and three more attempts.

With [short timeouts shed first](../mixed-overload.md), seed 21015 has 32% on time against 38% without shedding, and seed 9369 still loses 3.6 points. A baseline that follows the mean delay did not help.

A busy lead's baseline now includes half of its mean delay, which took seed 9025 from 48% on time to 86%, against 96% without shedding. Seed 21015 now has 12% against 41%.
In seed 9369, a host starts its threshold with a running count of 0, so busy leads shed 99.9% of its gathers, and get no sample for 600 ms. Two fixes for that [cost more in real overloads](../needless-shedding.md#what-remains-of-k20).

**Tests**: `tests/reproductions/gather/shedding_refuses_feasible_gathers.py`, expected to fail.

# A concurrency limit inside the admission threshold

**Problem.** After [admission stopped counting planned waits](admission.md), an overloaded lead kept 16% to 66% of its capacity on real processes (K1071).
Tuning in the simulator had not found the cause, so this time each step began with a trace of real daemons: the count of running gathers, the threshold and the delays, every 50 ms.

Unless stated, figures are from `overload_bench` on 8 CPUs of a busy VM: gathers on time in percent of the capacity, one run each. The measured capacity of a starved CPU varied between 800 and 1,600 gathers a second, so only large differences count.

## What the traces showed

1. **The count of running gathers swung between 30 and 300** wherever a plan stood before the bottleneck (`receiver-cpu`, `shared-cpu`, `workers`, `path`). A threshold sets a rate. One that is slightly too high fills the
   plan's queue, which gives no signal until gathers miss. The term that should have limited the count multiplied it by the standing delay, which was then near zero.
2. **Goodput was highest with 20 to 35 running gathers,** which took 12 to 30 ms of their 100. With 80 it was a half, and near their deadlines the plans of a CPU finished almost none.
3. **A starved lead did not know that it was saturated.** It slept between bursts and then waited 3 to 12 ms for its core, which `CpuMeter` did not count. So replies that lay in its socket filled the reply window, and each further reply needed two grants.
4. **A gather that waits for its callback had stopped counting as running,** so `callback` had only a signal that was 30 to 100 ms old.
5. **At the start of a surge, a starved lead's socket overflows, and that loss was taken for a policer.** The trial held the port at about 700 Mbit/s for a second. The loss of a socket that was half full now counts as local.
6. **In about one run of five at twice the capacity, the shedding never started.** The lead's plan overestimated its CPU, demoted few gathers, and granted each just before its deadline. So 95% expired, and none was late.
   A gather that expires after most of its shards had no grant for half of its timeout now counts as a victim of that plan. Runs of 1.5 s had 11, 81 and 18 before, and 39 to 137 (15 runs, median 85) after.

## The changes, in order

| Change | Row | Before | After |
|---|---|---|---|
| The threshold falls by 4 for each factor of e in the running count | `workers` and `path` at 10 times; `receiver-cpu` at 2 and 10 | 76, 62; 16, 29 | 93, 84; 44, 26 |
| During shedding, the controller follows the mean delay, and each demoted miss is an expiry | `shared-cpu` at 2 and 10 times | 47, 44 | 76, 67 |
| The wait for a core counts toward saturation | `receiver-cpu` at 5 times, gathers a second | 430 to 780 | 740 to 1,300 |
| Gathers that wait for their callbacks count as running | `callback` at 2 and 10 times | 72, 68 | 93, 92 |
| The limit rises slowly while gathers take over a third of their timeout | `shared-cpu` at 2 times, on quiet CPUs | 37, 70 | 66, 77 |

The first row also counted demoted misses from a share of 0 during shedding. The last change is the only place where admission sees a planned wait. That wait never starts the shedding or lowers a threshold.

## What failed

- **Letting each late gather raise the standing delay in full, before any shedding.** One stall ends all of a busy lead's gathers late, which started the limit at half of the capacity: seed 9359 of the performance campaign (simulator) fell from 91.4 to 70.3.
  Each now counts for a quarter (97.9). Dividing by the whole running count started too late, and `OverloadedThreadOfAJobIsShed` completed nothing.
- **A mean over a quarter as many samples** made a false start cheaper (86.5 on that seed), but left as many demoted gathers as complete ones at the workers.
- **Removing `max_error`, `demoted_time_window` and `baseline_rise_window` together** failed two tests of `SheddingTest`. They were not tried singly.
- **The mean delay for every controller.** It adds a lag, and leads with few gathers have too much already: `every-cpu` had not recovered 1 s after the overload (55% to 71% on time). The mean now counts in proportion to the running count.
- **A penalty of `log(count + 4)`.** One running gather then divided a lead's admissions by 2.4, which hid the overload from the shared controller. Over ten seeds, `LeadsWithFewGathersShareOneController` had 530 to 779 gathers, against 738 to 992 with `log(hypot(count, 4))`.
  In the simulator, `every-cpu` preferred the first form (105 and 90 against 89 and 61).
- **The whole delay, planned waits included, as the signal during shedding.** It gained nothing over the mean (34 to 81 in `receiver-cpu` at 2 times), and would hold a lead at the rate of random shedding after one false start, where its plan does better.
- **Counting the wait for a core as a cost of the datagrams.** Reservations are paced by that cost, so it spiralled: `receiver-cpu` had 9 to 40. A lightly loaded lead on a starved machine would also plan with its present throughput.
- **Bounding reservations by the socket's size, and not pacing them by the CPU's cost.** It ended that spiral, but once the cost left out the waits it gained nothing (a median of 83 against 91, over eight runs each).
  In the simulator, with 4 of 500 hosts 14 times slower, it had 45.8, 64.5 and 57.8 (seeds 61 to 63), against 51.7, 65.4 and 67.0: a slow lead that paces itself keeps time for other leads' calls.
- **A larger reply window for a loop whose timers are late,** instead of a change to `CpuMeter`. A busy loop's timers are mostly on time, so it had 28 to 89.
- **Letting the client's callback delay decay,** without the count: 30 and 74.

## Slow hosts

In the simulator, with 16 of 2,000 hosts 14 times slower and one replica, seeds 61 and 62 had 69.9 and 73.4 at commit fec9d4ca. Other changes took them to 63.2 and 67.8 before this one, which was not bisected. With this one, and with batching by peer, they have 60.1 and 63.0.
Leaving out the wait for a core, or the higher proportional gain and the demoted misses, gave 63.9 to 65.4, and leaving out all of them 62.8 and 63.3. So this change costs up to 4 points there, which is close to the noise.

## What limits it

A shed gather costs a starved daemon about 10 µs, with a flat profile, against 300 µs for a complete one. At ten times the capacity that is a quarter of its time or more. Only shedding in the client library would avoid it.
The first 200 ms of a surge are lost, which is 5% of a run.

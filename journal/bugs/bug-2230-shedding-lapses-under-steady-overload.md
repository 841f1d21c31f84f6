# K2230: Shedding lapses for about a second under a steady overload

Status: open
Severity: other

**Found by** the model-run [review of the loosened tests](../changed-fault-tests.md#the-fifth-review), in the simulator only.

**Symptom.** `crossed` runs on 128 hosts that need 120 µs of CPU time for each datagram. From 1 s on, the leads shed about 85% of the coflows, and most others are on time.
At 4 s they almost stop shedding, although the load is unchanged, and 111 of the next 122 coflows expire. With 120.5 µs, the same happens at 1.25 s. No answer is wrong.

**Cause.** Not diagnosed, and no fix has been tried. While the leads shed, the whole cluster admits only about 17 coflows a second, and a demoted miss is no delay sample.
The threshold may therefore become stale, or rise past its headroom, in `OverloadController`.

**Tests.** `status/shedding_lapses_under_steady_overload` is expected to fail.

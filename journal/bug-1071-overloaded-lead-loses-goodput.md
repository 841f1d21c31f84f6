# K1071: An overloaded lead keeps less of its capacity than in 0.6.0

Status: open
Severity: other

**Found by** `overload_bench`, alternating with 0.6.0.

**Symptom.** `receiver-cpu` keeps 35% of its capacity at twice that rate, where 0.6.0 keeps 85%. `sender-cpu` loses about 25 points, and `callback` 10.
See [the figures](../docs/performance-one-machine.md#overload) and [what was tried](admission.md#real-processes).

**Cause.** In one run, `callback` at twice the capacity had 89% with the gains of 0.6.0 and 77% with the present ones, which leads with few queries need.
For `receiver-cpu` the cause is not isolated. The lead's own CPU then limits its port, so its backlog is a wait for a grant, which is no sample.

**Tests.** Script: `gather/overloaded_caller_loses_goodput`.

# K1071: An overloaded lead keeps less of its capacity than in 0.6.0

Status: open
Severity: other

**Found by** `overload_bench`, alternating with 0.6.0.

**Symptom.** `callback` and `receiver-cpu` have less goodput than in 0.6.0; [admission.md](admission.md#real-processes) has the figures.

**Cause.** In one run, `callback` at twice the capacity had 89% with the gains of 0.6.0 and 77% with the present ones, which leads with few queries need.
For `receiver-cpu` the cause is not isolated. The lead's own CPU then limits its port, so its backlog is a wait for a grant, which is no sample.

**Tests.** Script: `gather/overloaded_caller_loses_goodput`.

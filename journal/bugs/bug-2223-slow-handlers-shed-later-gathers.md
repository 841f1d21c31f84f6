# K2223: Slow handlers after one fast reply get an idle host's gathers shed

Status: open
Severity: failed queries

**Found by** the independent, model-run test of the fixes for overloads and clients. Release 0.7.0 has it too.

**Symptom** A service answers one gather at once, and then 250 after 7 s of their 9 s. Its handlers use no CPU and never queue, and every gather completes. Of the next 200 gathers, whose handlers
would answer at once, 98 to 168 are refused. The [manual](../../docs/overload.md#shedding) says that a host that is slow without being busy gets no query shed.
Nothing is refused without the first gather, or with handlers of 2 s.

**Cause** From a reading of the code: the fix of [K177](bug-177-slow-handler-is-shed.md) raises the baseline to the handler time only when a controller starts or has expired. After a fast sample, the handler time
counts as queueing again.

**What remains** No fix has been tried. Applying K177's rule to every sample would hide a queue in a job's own threads, which the node also sees as handler time.

**Tests** `clients/slow_handlers_shed_later_gathers`, which is expected to fail.

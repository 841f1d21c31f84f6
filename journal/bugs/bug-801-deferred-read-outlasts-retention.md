# K801: The retention of a converted coflow ends while its `Read` is deferred

Status: fixed
Severity: lost data

**Found by** a model's reading of the fix of K4, and reproduced in the simulator.

**Symptom.** A `Read` right after the upgrade from 0.3.0 waits for a silent sender, and then fails with `not_found`. It takes a
retention, such as `missed_retention`, below twice `outcome_timeout`.

**Cause.** The retention ran while no `Read` could be answered.

**Fix.** It starts when the wait for the senders times out.

**Cost.** Those flows stay up to twice `outcome_timeout` longer.

**Tests.** `ConversionTest.RetentionDoesNotEndWhileReadsWaitForASender` fails without the fix. It has no script.

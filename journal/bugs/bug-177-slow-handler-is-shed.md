# K177: Gathers with a slow handler were shed on an idle cluster

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom.** 90% of a service's first 4 s of gathers were refused.

**Cause.** The first baseline was at most 0.3 of the timeout, so the rest of the handler time counted as a queue. The
surge rule multiplied that by the growth of the running count.

**Fix.** A controller that starts, or resumes after an idle period, takes at least the measured handler time as its
baseline.

**Cost.** An overload that makes the very first handlers slow starts with a higher baseline.

**Tests.** `GatherRecoveryTest.SlowHandlerIsNotMistakenForAQueue`. Script: `status/slow_handler_is_shed`.

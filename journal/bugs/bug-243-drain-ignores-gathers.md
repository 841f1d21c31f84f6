# K243: `drain` exits with 0 while the host leads a gather

Status: fixed
Severity: wrong answer

**Found by** an independent, model-run test.

**Symptom** O1: the command called the host removable, and its removal would have ended the gather as `node_lost`.

**Cause** It counted led stored coflows and served calls, but not led gathers.

**Fix** It also waits for `running_gathers`.

**Cost** The command then never ended on a busy lead, which is K620.

**Tests** `test_drain_waits_for_a_gather_that_the_host_leads`.

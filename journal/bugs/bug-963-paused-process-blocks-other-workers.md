# K963: One paused process of a service stops the host's other processes

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** G12: two processes of one thread served a host, and one got `SIGSTOP`. From 5 s later, 40 of 40 gathers missed although the other was idle.

**Cause.** `WorkerPool` counted each call that it had delivered ahead to the paused process as a busy worker of the whole service. So the plan
rejected every waiting call, and no worker seemed spare for those.

**Fix.** Such calls count only against the workers of their own registration.

**Cost.** None for a service with one process.

**Tests.** `WorkerTest.PausedProcessBlocksOnlyItsOwnWorkers` fails without the fix. Script: `gather/paused_process_blocks_other_workers`.

# K241: A daemon with a write in a frozen file system does not exit

Status: partly fixed
Severity: other

**Found by** a reading of the store, and then shown on a daemon.

**Symptom** O11: `SIGTERM`, or closing an embedded node, hung on a stalled disk.

**Cause** The executor joined its threads without a timeout.

**Fix** It leaves a job to its thread after 5 s. The daemon then closes its sockets, logs the failure and calls `exit`.

**What remains** The kernel does not end a process while one of its threads is in an uninterruptible wait, not even on
`SIGKILL`. A write to a frozen file system waits in `percpu_rwsem_wait` (`kernel/locking/percpu-rwsem.c`), as `TASK_UNINTERRUPTIBLE` and without a
timeout, and a freeze can begin after any check. Only writing from another process would avoid that, and the directory would have to stay locked even then.

**Cost** The directory stays locked until that job ends.

**Tests** `StalledExecutorTest`. `tests/reproductions/store/stop_waits_for_frozen_disk.py` is expected to fail.

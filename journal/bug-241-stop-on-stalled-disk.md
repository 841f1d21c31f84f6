# K241: A stop waited without limit for a stalled write

Status: partly fixed

**Found by** a reading of the store; it was not reproduced on a daemon.

**Symptom** `SIGTERM`, or closing an embedded node, may hang on a stalled disk.

**Cause** The executor joined its threads without a timeout.

**Fix** It leaves a job to its thread after 5 s. The kernel still delays the end of a process that has a
thread in an uninterruptible wait.

**Cost** The directory stays locked until that job ends.

**Tests** `StalledExecutorTest`.

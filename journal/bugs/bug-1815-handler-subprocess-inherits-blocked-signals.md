# K1815: Programs that Java and Go handlers start inherit blocked signals

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the clients.

**Symptom** A shell pipeline that a handler starts never ends.

**Cause** Handlers run on threads that block every asynchronous signal.

**Fix** A thread of the library takes the signal mask of Java's or Go's own threads before it first runs their code. Both runtimes handle signals on any thread.
In C and C++ the threads still block signals, because a job may wait for one with `sigwait`. The manual says so, and `posix_spawn` can set the child's mask.

**Tests** `ServiceTest.childProcessOfAHandlerHasTheUsualSignalMask` and `TestChildProcessOfAHandlerHasTheUsualSignalMask`. Script: `clients/handler_subprocess_inherits_blocked_signals`.

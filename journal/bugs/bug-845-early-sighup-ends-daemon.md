# K845: A `SIGHUP` just after its start ended the daemon

Status: fixed
Severity: crash

**Found by** a lead of the independent, model-run tests.

**Symptom.** The process ended by the signal.

**Cause.** The signals were blocked only after the static initializers, the heap's set-up and the parsing of the
arguments.

**Fix.** The program's first constructor blocks them. Until the dynamic loader has finished, no code of the program
runs, and the signal has the action that the parent has left it. `coflow reload`, which the systemd unit uses, sends no
signal.

**Cost.** None.

**Tests.** `test_sighup_at_the_start_of_main_does_not_end_the_daemon`, which fails without the fix, and is skipped
without `strace`.

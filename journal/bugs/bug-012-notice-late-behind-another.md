# K12: In C and C++, a notice can be late behind another callback

Status: open

**Found by** the checks of release 0.5.0.

**Symptom**: If a callback runs, or its thread waits for a CPU, from a watch's guard until its deadline, `at_risk` comes
after the deadline.

**Cause**: By default the callbacks of one event loop never overlap, and programs that follow the docs share state
between them without locks.

**Fix**: None is possible while both promises hold. A notice that does not wait overlaps the running callback, which is
a data race in those programs. One that precedes every callback that might be slow would have to be raised for every
watch, because the library cannot predict a callback's time or a preemption. A job that can tolerate the overlap calls
`AllowConcurrentNotices`, as the Python package and the gRPC bridge do.

Three other designs were considered, and none was built. A notice from a signal handler on the callback's thread interrupts that callback, and so is
the same race. Delaying a callback until no watch awaits a notice starves it, and deadlocks a job whose callback sends the flows. A guard that
learns the callbacks' times misses the first slow one, and the lateness of the I/O thread's timers already widens it for later ones.

**Tests**: `tests/reproductions/clients/notice_waits_for_callback.py`, expected to fail. Its control allows concurrent
notices.

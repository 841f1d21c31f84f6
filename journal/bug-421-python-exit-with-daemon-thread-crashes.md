# K421: A Python job gets `SIGSEGV` at exit if a daemon thread retries after an error

Status: open
Severity: crash

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** Y9: daemon threads call `gather` or `find_coflows` in a loop that continues after a `CoflowError`, and the
main thread returns. With no fault, 7 to 22% of the jobs end with `SIGSEGV`.

**Cause.** The client is closed at exit, so each call raises. `CreateException` (`python/native/interpreter.h`) calls
the Python function `create_error`, in which the thread can give up the GIL. During finalization CPython ends that
thread with `pthread_exit`, and the unwinding runs the destructors of pybind11 objects without the GIL, while the main
thread collects garbage. Confirmed by a backtrace.

**Tests.** `clients/python_exit_with_daemon_thread_crashes`, expected to fail.

# K421: a Python job got `SIGSEGV` at exit if a daemon thread retried after an error

Status: fixed

Severity: crash

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: 7 to 22% of such jobs crashed at exit, with no fault.

**Cause**: At shutdown CPython ends a daemon thread that takes the GIL by unwinding its stack. The destructors of the
extension's frames then freed Python objects without the GIL.

**Fix**: Wherever the extension takes the GIL or calls Python code, such a thread sleeps until the process exits.

**Cost**: None.

**Tests**: `test_exit_while_a_daemon_thread_creates_an_error`. The script is
`tests/reproductions/clients/python_exit_with_daemon_thread_crashes.py`.

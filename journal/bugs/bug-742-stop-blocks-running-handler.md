# K742: A planned restart fails a running call whose handler reads a flow or gathers 5 s after `SIGTERM`

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to planned restarts.

**Symptom.** A handler works for 6 s after `SIGTERM`, and then reads a flow or gathers. The caller's gather misses
(O11, Q13).

**Cause.** The fixes of K546 and K547 left those requests to the next daemon, while the stop waited for their call.

**Fix.** Nothing is deferred while the stop waits for a call.

**Cost.** K546 remains beside a call.

**Tests.** `test_running_call_reads_and_gathers_in_the_second_half_of_a_stop`. Script:
`clients/stop_blocks_running_handler`.

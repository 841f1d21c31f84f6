# K137: One client with unread replies makes a planned restart fail all gathers for 10 s

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** O10, Q14, R9: one client with unread replies makes a planned restart fail all gathers for 10 s. A `coflow gather` is suspended, as by Ctrl-Z, before its reply of 4 MiB arrives. Another job runs gathers with a timeout of 2 s, whose shards are on other hosts. The daemon gets SIGTERM, and is started again as soon as it has exited. The control does not suspend `recv`.

**Cause.** The stop waited for unwritten replies in its last phase, in which new gathers are left to the next daemon.

**Fix.** After 100 ms of that, it returns to the phase in which gathers start, and starts those that it had deferred.

**Cost.** None. The suspended client still loses its replies when the stop's time is over.

**Tests.** `test_gathers_run_while_a_stop_waits_for_a_suspended_client`,
`tests/reproductions/clients/planned_restart_waits_for_stopped_reader.py`.

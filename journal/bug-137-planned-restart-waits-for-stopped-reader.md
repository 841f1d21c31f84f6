# K137: One client with unread replies makes a planned restart fail all gathers for 10 s

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** O10, Q14, R9: one client with unread replies makes a planned restart fail all gathers for 10 s. A `coflow gather` is suspended, as by Ctrl-Z, before its reply of 4 MiB arrives. Another job runs gathers with a timeout of 2 s, whose shards are on other hosts. The daemon gets SIGTERM, and is started again as soon as it has exited. The control does not suspend `recv`.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/clients/planned_restart_waits_for_stopped_reader.py`, expected to fail.

# K318: Python's `close` can return while the embedded node still runs, so its restart fails

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** Y4: Python's `close` can return while the embedded node still runs, so its restart fails. The job starts a node, asks it one question and closes it, repeatedly. The thread that started the node can still hold the client; it then stops the node in the background, after `close` has returned. The job has one CPU, as in a small container. The control waits 50 ms before `close`.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/clients/python_close_returns_before_node_stops.py`, expected to fail.

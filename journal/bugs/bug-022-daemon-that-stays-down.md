# K22: Dask reported a daemon that stayed down only after five deadlines

Status: fixed

**Found by** the checks of release 0.5.0.

**Symptom**: With the default `timeout`, a shuffle failed 50 minutes after a sender's daemon had stopped.

**Cause**: A `Send` or a `Read` waits for its daemon until 30 s after the deadline, because it can resume until then.

**Fix**: A worker that waits for a `Send` or a `Read` checks its daemon every 2 s, and fails the attempt after 30 s
without it. The library's own wait is unchanged: such a call either resumes or fails, a watcher gets `at_risk` at the
disconnection, and programs that follow the docs rely on resuming until the deadline.

**Cost**: A shuffle now survives an outage of a daemon of about 2.5 minutes, and no longer one of up to five deadlines.

**Tests**: `test_daemon_of_a_sender_that_stays_down_fails_the_computation`.

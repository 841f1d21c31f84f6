# K1836: An update during a daemon outage delays SIGTERM by 30 s

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the connectors.

**Symptom.** An idle bridge that has read a line of `--updates` while `coflowd` is down exits 30 s after SIGTERM.

**Cause.** The main loop, which also handles signals and the server's state, called the blocking `UpdateService`.

**Fix.** Updates wait in a queue, and the loop polls the result of one `UpdateServiceAsync` at a time. It reads no further lines meanwhile.

**Tests.** `test_update_that_waits_for_the_daemon_does_not_delay_sigterm`, and `connectors/grpc_update_delays_stop`.

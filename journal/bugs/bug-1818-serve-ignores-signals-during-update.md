# K1818: `coflow serve` reads no signal during an update

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom** The drain starts up to 10 s late, and a second `SIGTERM` is lost.

**Cause** The thread that reads signals waits in `UpdateService`.

**Fix** The registration and the updates are asynchronous, and a signal ends the wait for either. Signals are blocked only after the connection, which can wait for a paused daemon too.

**Tests** `test_serve_command_reads_signals_while_an_update_waits`. Script: `clients/serve_ignores_signals_during_update`.

# K1818: `coflow serve` reads no signal during an update

Status: open
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom** The drain starts up to 10 s late, and a second `SIGTERM` is lost.

**Cause** The thread that reads signals waits in `UpdateService`.

**What remains** Update asynchronously. No fix has been tried.

**Tests** `tests/reproductions/clients/serve_ignores_signals_during_update.py`, which is expected to fail.

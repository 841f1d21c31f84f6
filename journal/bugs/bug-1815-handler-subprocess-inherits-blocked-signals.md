# K1815: Programs that Java and Go handlers start inherit blocked signals

Status: open
Severity: hang

**Found by** the independent, model-run test of the clients.

**Symptom** A shell pipeline that a handler starts never ends.

**Cause** Handlers run on threads that block every asynchronous signal.

**What remains** Give those threads the mask of the thread that created the client. No fix has been tried.

**Tests** `tests/reproductions/clients/handler_subprocess_inherits_blocked_signals.py`, which is expected to fail.

# K175: A client with a relative socket path never reconnects after the job calls chdir

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** A21, Y1: a client with a relative socket path never reconnects after the job calls chdir. The control does not call chdir after it connects.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/clients/relative_socket_path_never_reconnects.py`, expected to fail.

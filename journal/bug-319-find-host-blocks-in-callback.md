# K319: `ListHosts` (C: `coflow_find_host`) blocks in a callback instead of failing

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** A17, C5, Q3: `ListHosts` (C: `coflow_find_host`) blocks in a callback instead of failing. A blocking method in a callback must fail with kInvalidArgument. This one waits for the daemon, so a job that uses it works until the daemon pauses; its gathers then end seconds after their deadlines, without a notice. The control calls another blocking method, `ListCoflows`.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/clients/find_host_blocks_in_callback.py`, expected to fail.

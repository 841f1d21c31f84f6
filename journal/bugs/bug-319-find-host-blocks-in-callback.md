# K319: `ListHosts` blocked in a callback

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom**: With a paused daemon, the client's gathers ended seconds after their deadlines, without a notice.

**Cause**: It uses a connection of its own, and so bypassed the check of the other blocking methods.

**Fix**: It fails with `invalid_argument` in a callback, unless the node is embedded and no wait is needed.

**Cost**: A program that called it in a callback, against the docs, now gets an error.

**Tests**: `ClientTest.ListHostsFailsInACallback`. The script is
`tests/reproductions/clients/find_host_blocks_in_callback.py`.

# K795: `ListHosts` fails at once during a restart of the daemon

Status: open
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom.** It returns `unavailable` without waiting for `reconnect_timeout` (A21, A22), as does `coflow_find_host` by the code.

**Cause.** It makes one attempt, on a new administrative connection. K159 covered only the Dask connector.

**Why it is not fixed.** No fix has been tried.

**Tests.** `clients/list_hosts_fails_during_restart`, expected to fail.

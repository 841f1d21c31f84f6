# K795: `ListHosts` fails at once during a restart of the daemon

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom.** It returns `unavailable` without waiting for `reconnect_timeout` (A21, A22), as does `coflow_find_host` by the code.

**Cause.** It made one attempt, on a new administrative connection. K159 covered only the Dask connector.

**Fix.** It repeats the attempt every 40 ms, until `reconnect_timeout` or until the client is closed.

**Cost.** If the daemon stays away, the error comes after 30 s, as for other requests.

**Tests.** `test_list_hosts_waits_for_a_restart` fails without the fix. Script: `clients/list_hosts_fails_during_restart`.

# K949: A planned restart failed the gather of a client that had just connected

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom.** Jobs that connect for each gather got `node_lost` 25 times in 100 planned restarts (Q14, O10).

**Cause.** `Connect` succeeds with the daemon's hello, which is sent at once. The notice of the restart skipped a connection whose own
hello the daemon had not read yet.

**Fix.** Such a connection gets the notice too.

**Cost.** None.

**Tests.** `ClientServerLimitTest.RestartIsAnnouncedBeforeTheClientsHelloIsRead` fails without the fix. Script: `clients/planned_restart_fails_new_client`.

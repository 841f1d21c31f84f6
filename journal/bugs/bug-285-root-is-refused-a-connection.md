# K285: two users could take every connection, and root was then refused

Status: fixed

Severity: other

**Found by** reading the code, in the independent, model-run tests of release 0.5.0.

**Symptom**: No administrative command could reach the daemon.

**Cause**: Each user may have half of the connections.

**Fix**: Root and the daemon's user can have 16 connections beyond the total.

**Cost**: None.

**Tests**: `ClientServerLimitTest.RootCanConnectAfterOtherUsersTookEveryConnection`, which needs root.

# K944: A job that calls `setuid` after `Connect` loses its services and coflows at a restart of the daemon

Status: open
Severity: other

**Found by** the independent, model-run tests of release 0.5.0, as a lead. The manual has since only warned of it.

**Symptom.** After the restart, callers no longer find the service under its owner (A21, Q9). By the code, stored requests get `permission_denied`.

**Cause.** The kernel identifies the new connection by the job's new uid.

**Why it is not fixed.** The new daemon cannot accept the earlier uid without a proof. A socket that was created under that uid is none, because any
user can get one by connecting to a server of root. A token that the daemons sign would be a lasting credential, and needs a design for its revocation. Neither was built.

**Tests.** `clients/restart_after_setuid_loses_service`, expected to fail.

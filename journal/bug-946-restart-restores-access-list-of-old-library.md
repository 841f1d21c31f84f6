# K946: A restart restored the older access list of a process with the library of 0.5.0

Status: partly fixed
Severity: wrong answer
Remaining: A process with the library of 0.5.0 still gets its older access list back if it reconnects over 1 s after the daemon's restart; otherwise callers on whom the lists disagree get `unavailable` until a process restarts.

**Found by** the independent, model-run test of the clients.

**Symptom.** An older process allows all users, and a newer one only its owner. After a restart of the daemon, the denied
user got replies for as long as the older process ran (Q11, Q16).

**Cause.** The fix of K86 orders registrations by a time that the library sends. One without a time counted as new.

**Fix.** In the first second in which the daemon accepts clients, it counts as older than every renewal with a time. If those report that
a registration with its list was the newest, it takes that one's time.

**What remains.** That library sends the same bytes for a renewal and for a first registration, so only the time of arrival separates
them. A process that was suspended counts as new. Within that second the order is unknown, and a caller needs both lists (K954). The start time of the process would
decide most of these cases, but the packaged daemon cannot see other users' processes.

**Cost.** None.

**Tests.** `AccessListRenewalTest.RenewalWithoutATime*` fail without the fix, and `.FirstRegistrationsKeepTheirOrderJustAfterTheStart` guards the
reverse. Script: `clients/upgrade_restores_old_access_list`. `clients/upgrade_restores_suspended_access_list` shows what remains, and is expected to fail.

# K946: A restart restored the older access list of a process with the library of 0.5.0

Status: partly fixed
Severity: wrong answer
Remaining: After a restart, an older access list applies until the newest process has reconnected, if the older process or the previous daemon is of 0.5.0.

**Found by** the independent, model-run test of the clients.

**Symptom.** An older process allows all users, and a newer one only its owner. After a restart of the daemon, the denied
user got replies for as long as the older process ran (Q11, Q16).

**Cause.** The fix of K86 orders registrations by a time that the library sends. One without a time counted as new.

**Fix.** It counts as new only if its process has started after the daemon, which lists `/proc` at its start. Otherwise its age is unknown,
and a caller on whom its list and the newest known one disagree gets `unavailable` (K954). If other renewals report that a registration with its list was the
newest, it takes that one's time.

**What failed.** Taking only the registrations of the daemon's first second for renewals missed a process that was suspended.

**What remains.** Until the newest process reconnects, only the older one's renewal can show that it exists. The library of 0.5.0 sends no such report,
and a daemon of 0.5.0 neither announces nor stores one. So at the upgrade no fix is possible: the new daemon gets the same input
whether or not a newer process is suspended, and without one it must apply the list. For later restarts the daemon could store
the registrations of such libraries, which was not tried.

**Cost.** While processes of one service have different lists and one has an unknown age, those callers get `unavailable`. Under the
packaged unit (`ProtectProc=invisible`), or in another pid namespace, every process with that library has an unknown age.

**Tests.** `AccessListRenewalTest.*RenewalWithoutATime*` fail without the fix, and `.FirstRegistrationsKeepTheirOrderJustAfterTheStart` guards the
reverse. Scripts: `clients/upgrade_restores_old_access_list`, `clients/upgrade_late_renewal_overrides_new_list` and `clients/upgrade_restores_suspended_access_list`.
`clients/upgrade_ignores_suspended_access_list` shows what remains, and is expected to fail.

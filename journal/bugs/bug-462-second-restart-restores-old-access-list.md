# K462: a second restart of the daemon admitted a caller whom the newest registration denies

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the gather fixes.

**Symptom**: While the newest process was suspended through two restarts, a denied user got replies from an older one.

**Cause**: The older process returned the newer access list with its first renewal only.

**Fix**: It returns the list once to each incarnation of the daemon. The daemon announces the time at which it stops
awaiting that registration, so further restarts do not extend the 30 s.

**Cost**: None.

**Tests**: `ClientTest.RenewsAServiceWithTheNewerAccessListOnceForEachIncarnation` and
`AccessListRenewalTest.FurtherRestartsKeepTheExpiryOfTheNewerList`. The script is
`tests/reproductions/gather/second_restart_restores_old_access_list.py`.

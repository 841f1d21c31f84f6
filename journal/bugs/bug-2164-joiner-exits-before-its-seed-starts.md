# K2164: A daemon that starts before its seed exits

Status: fixed
Severity: other

**Found by** reading the manual, which told the user to restart it.

**Symptom.** When all hosts of a cluster start together, those that precede the seeds by over 3 s exit with status 1.

**Cause.** The daemon asked its seeds only once.

**Fix.** It logs `waiting_for_seed`, and asks again every 3 s. A wrong key or a bad option still ends it. An embedded node still returns the error to its job, whose call must not block for ever.

**Tests.** `test_a_daemon_waits_for_a_seed_that_starts_later`.

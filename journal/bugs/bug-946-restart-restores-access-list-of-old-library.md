# K946: A restart restored the older access list of a process with the library of 0.5.0

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the clients.

**Symptom.** An older process allows all users, and a newer one only its owner. After a restart of the daemon, the denied
user got replies for as long as the older process ran (Q11, Q16).

**Cause.** The fix of K86 orders registrations by a time that the library sends. One without a time counted as new.

**Fix.** The daemon refuses a registration without a time, with an error that asks for an upgrade of the library.

**What failed.** Three fixes tried to order such registrations (this one, K954 and K959). Taking only those of the daemon's first second for renewals
missed a suspended process. Listing `/proc` at the daemon's start, and giving `unavailable` where the lists disagreed, left the case in which the newest process
has not reconnected. The daemon gets the same input whether or not that process exists, so no guess can be right. That code is deleted.

**Cost.** A program with a library before 0.6.0 cannot serve. One that is running at the daemon's upgrade stays unregistered, and its calls fail over.

**Tests.** `AccessListRenewalTest.RegistrationWithoutATimeIsRefused`. Script: `clients/upgrade_ignores_suspended_access_list`.

# K954: The newer access list of a process with the library of 0.5.0 was ignored

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** Such a process first registered an owner-only list 0.3 s after the daemon's start. An older process allowed all users, and the denied
user got replies (Q11, Q16). The same happened after the daemon's upgrade from 0.5.0.

**Cause.** The fix of K946 took every such registration in the first second for an old one.

**Fix.** While that order is unknown, a caller on whom the two lists disagree gets `unavailable`, which fails over and names the remedy.

**Cost.** That lasts until one of the processes ends, or another registers; see K946.

**Tests.** None remain: the daemon now refuses such a library; see [K946](bug-946-restart-restores-access-list-of-old-library.md).

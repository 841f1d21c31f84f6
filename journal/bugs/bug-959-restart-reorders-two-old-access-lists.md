# K959: A restart restored the older access list if both processes had the library of 0.5.0

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** A denied user got replies whenever the older process reconnected last (Q11, Q16).

**Cause.** The fix of K954 compared the list in force only with the last one of unknown age, which was the same list.

**Fix.** It compares it with each of them.

**Cost.** As for K954, also between two such processes; see K946.

**Tests.** None remain: the daemon now refuses such a library; see [K946](bug-946-restart-restores-access-list-of-old-library.md).

# K2022: After all hosts restart together, the shard of a process that renews late is absent

Status: fixed
Severity: wrong answer

**Found by** the review of the fix of K1966, as its remainder.

**Symptom.** All daemons restart together, and a serving process is paused for over 3 s. From then until it renews its registration, gathers get `kNotFound`. A running process renews within about 40 ms.

**Cause.** Records are kept only in memory, so no host knows what the previous incarnations served.

**Fix.** A serving process holds a lock that the next daemon sees, and that daemon's record says that it is incomplete; see [the design](../directory-absent-and-unknown.md#one-rule).

**Tests.** `AbsenceTest.ShardOfALateProcessIsUnavailableForAsLongAsThatRuns`, and `test_a_paused_process_is_awaited_after_all_daemons_restart` on real daemons.

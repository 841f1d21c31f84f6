# K2022: After all hosts restart together, the shard of a process that renews late is absent

Status: open
Severity: wrong answer

**Found by** the review of the fix of K1966, as its remainder.

**Symptom.** All daemons restart together, and a serving process is paused for over 3 s. From then until it renews its registration, gathers get `kNotFound`. A running process renews within about 40 ms.

**Cause.** Records are kept only in memory, so no host knows what the previous incarnations served. A fix needs each host to store its record, or else delays every `kNotFound` by 30 s after such a restart; see
[the design](../directory-absent-and-unknown.md#renewals).

**Tests.** `AbsenceTest.KnownBugShardOfALateProcessIsAbsentAfterAllHostsRestart`, which is expected to fail.

# K587: Jitter of 2 ms still starves the only gather of an idle port

Status: open
Severity: other

**Found by** the independent, model-run test of the fixes of gathers, shedding, restarts and memory.

**Symptom.** B14: on otherwise idle CPUs, 7 of 183 gathers that need 70 ms of the port missed a timeout of 1 s, in two
of three runs. With a fixed delay, none of 719 did. On busy CPUs, the script of K111 failed in one of three runs.

**Cause.** Not confirmed. The slow gathers are demoted, as in K111. The fix of K370 raised `level_gain` from 20 to 120,
so one reordered probe can raise the overload level by 3.5 of at most 8. Demoted queries get no grant until the level
falls. No build with the earlier gain was compared.

**Tests.** Script: `gather/jitter_still_starves_gather`.

# K583: A restarted daemon never finds a peer that it knew at a new address

Status: open
Severity: other

**Found by** the independent, model-run test of the fixes of gathers, shedding, restarts and memory.

**Symptom.** O26, O10: host 1 moves to another port and is found by its handshake. After a planned restart of host 0
with its unchanged cluster file, no gather reaches host 1 (observed for 40 s). The cluster runs only gathers.

**Cause.** An adopted address is kept only in memory. The moved host sends handshakes only to peers that are not
established (K145), and does not learn of the restart.

**Tests.** Script: `gather/restart_loses_moved_host`.

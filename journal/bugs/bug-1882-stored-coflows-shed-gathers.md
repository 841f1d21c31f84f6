# K1882: Stored coflows get the gathers of healthy leads shed

Status: open
Severity: failed queries

**Found by** counting frames on 2,000 daemons of 250 machines.

**Symptom** With `search`, 4.5% to 7.9% of the gathers with timeouts from 150 ms were shed, although at most 1.8% of the others were late.

**Cause** It is not diagnosed.

**What remains** Measure it again, now that the control traffic is bounded. No fix has been tried.

**Tests** None; it was seen only on 250 machines.

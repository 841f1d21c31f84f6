# K2: Several lost or restored disks undo releases and decisions

Status: open

**Found by** the `many-disks` campaign of the simulator.

**Symptom.** Released flows are readable again, or a bulk coflow gets a second decision or outcome.

**Cause.** If an owner and its witnesses all lose a commit, their disks are those of a run in which it never
happened; see "Beyond the fault model" in `docs/guarantees.md`.

**Fix.** None for that case. The fixes of K25, K51 and K66 cover cases in which a silent host still has the
commit.

**Cost.** None.

**Tests.** `coflow sim --campaign 1123:1 --fault-mix many-disks` showed it on 0.5.0.

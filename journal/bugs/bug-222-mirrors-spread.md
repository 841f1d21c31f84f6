# K222: one cut link multiplies the copies of all holders

Status: fixed
Severity: other

**Found by** an independent, model-run test, which saw 500 copies grow to 2,041, and confirmed in the simulator.

**Symptom.** Holders that could reach the receiver mirrored their copies too.

**Cause.** A host that was offered a mirrored copy took the receiver for lost, and mirrored everything that it held for
it.

**Fix.** A host mirrors only on its own observation. Each copy remembers its partners in memory, so a second outage
reuses them.

**Cost.** Four bytes for each copy.

**Tests.** `RebuildTest.CutLinkAddsCopiesOnlyForTheFlowsThatDependOnIt`.

# K523: A repair fills the witnesses' disks, and a restarted receiver can then neither read nor release

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** A holder is down for 25 s, and the repair takes all free space of two witnesses. After a restart of the
receiver, no `Read`, `Release` or new coflow there succeeds (O18).

**Cause.** Since the fix of K482, a copy that other hosts have refused could use the whole headroom. Full witnesses do
not vote, and a release needs the catch-up.

**Fix.** Such a copy is accepted only if it and the other copies in progress leave a fifth of the headroom, and at
least 256 KiB.

The facts of K525 had also filled that space.

**Cost.** A repair that needs that last space waits for a release.

**Tests.** `LowSpaceTest.RepairsLeaveTheWitnessesSpaceForARestartAndARelease`. Script:
`history/repair_fills_witness_disks`.

# K15: A short coflow stays `outcome_unknown` after its lead restarts, and a shed one is never `demoted`

Status: open

**Found by** the checks of release 0.5.0.

**Symptom**: The status of a coflow with a timeout of at most 1 s never reaches `missed` if its lead restarts while it
runs. Its requests fail with `outcome_unknown`. A shed stored coflow reports `missed` alone.

**Cause**: A lead writes nothing about a short coflow before its end, and forgets it `retry_period` later. A later
incarnation cannot tell a coflow that never ended from a forgotten success, because the deadline is on a clock that it
may no longer have.

**Why it is not fixed**: The lead could record its incarnations and their clock, and call an unknown recent coflow
missed. That covers only restarts without a reboot. It also makes receivers erase flows because a fact is absent: if the
lead's and its witnesses' disks were old, a complete coflow's flows would be erased, where they now stay readable with
`allow_unknown_status`. The present error loses nothing and reports nothing false, so it was kept. Neither that design
nor a commit before each short coflow was built.

A third design needs no clock, and has not been compiled or run. Each incarnation keeps one fact with the highest rank of a
success that it has forgotten, and commits it before it forgets. A later one commits a miss for an unknown coflow above that rank,
but only if a read quorum of its witnesses has run since an earlier incarnation, which excludes restored backups. That miss has no
decision, because either may have been announced.

As stated, that design can erase a complete coflow, so it was rejected. If the lead and its witnesses return to backups from before a
success, the first incarnation decides nothing, but the next one finds witnesses that have run since the first. Its miss then
expires the flows of a receiver that has not learned the success. A success that 0.5.0 has forgotten has no recorded rank either, and the
miss would make a sender that repeats its `Send` erase its copy.

A fourth design was built as a [prototype](../../lab/experiments/miss-after-lead-restart.patch). A witness keeps in memory a hash of the boot id,
clock id and `retry_period` of the last incarnation that compared its replica. If a read quorum has the hash for a spec's boot id and the
present clock, no commit of that incarnation is lost, and within `retry_period` none is forgotten. The lead then answers `missed`. With it
the script holds, and 400 `standard` and 100 `many-disks` seeds pass. It is not merged:

- It answers before its watermark is committed, so a later incarnation could still adopt an uncommitted success from the third witness.
- It does not cover a reboot, a second restart, restarted witnesses or `finish_late`. Its miss has no decision and no `late_flows`.
- `CapacityTest.SlowPathIsMeasuredAndItsRecoveryIsNoticed` fails with the longer WitnessOpen frame alone, which was not diagnosed.

A shed coflow is missed when its spec is created, so every watch of it starts after its end, and such a watch gets only
the ending for any coflow. A `demoted` could follow the `missed` that another process of the job has seen; see
[shedding-in-the-spec.md](../shedding-in-the-spec.md).

**Tests**: `tests/reproductions/status/short_coflow_unknown_after_lead_restart.py`, expected to fail.

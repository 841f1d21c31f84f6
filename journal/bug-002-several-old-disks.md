# K2: Several lost or restored disks undo releases and decisions

Status: partly fixed

**Found by** the `many-disks` campaign of the simulator.

**Symptom.** Released flows are readable again, or a bulk coflow gets a second decision or outcome.

**Cause.** An owner and the witnesses that had a commit all lose it.

**Fix.** A lead that finds two of its three witnesses without a watermark resumes no coflow, so an unfinished one is `outcome_unknown`.
Without the campaign's exemption of `P2/conflict`, that lowered the failing seeds of 1 to 600 from 16 to 12. Those 12 were not all
diagnosed. Seeds 1123 and 88130477 pass, but other changes have altered their runs.

**Still open.** If the disks are old rather than empty, they are those of a run in which power failed before the commit, and
there the same answer is required; see "Beyond the fault model" in `docs/guarantees.md`. A cluster of two or three has too few witnesses for
the rule. A receiver could refuse its flows by that rule too, but would then withhold the last copy of every unreleased flow; that was not built.

**Cost.** After two witnesses have lost their disks, a lead that restarts before it has refilled them ends its running bulk coflows.

**Tests.** `QuorumTest.LeadThatMayHaveLostASuccessDoesNotMissTheCoflow`.
`tests/reproductions/operations/restored_cluster_undoes_release.py` is expected to fail.

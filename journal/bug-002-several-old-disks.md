# K2: Several lost or restored disks undo releases and decisions

Status: partly fixed
Remaining: A release is still undone if the host and all its responding witnesses have lost it, and an outcome if no responding host still knows it.

**Found by** the `many-disks` campaign of the simulator.

**Symptom.** Released flows are readable again, or a bulk coflow gets a second decision or outcome.

**Cause.** An owner and the witnesses that had a commit all lose it.

**Fix.** A lead that finds two of its three witnesses without a watermark resumes no coflow, so an unfinished one is `outcome_unknown`.
Without the campaign's exemption of `P2/conflict`, that lowered the failing seeds of 1 to 600 from 16 to 12. Those 12 were not all
diagnosed. Seeds 1123 and 88130477 pass, but other changes have altered their runs.

A resuming lead also polls its receivers before it decides anything, and adopts the decision and the outcome that they, or any host's Report, name.

**Still open.** These cases remain; see also "Beyond the fault model" in `docs/guarantees.md`.

| Case | Why |
|---|---|
| Every disk that had the commit is old | The disks are those of a run in which power failed before the commit, and there the same answer is required. No fix is possible. |
| The other hosts have forgotten the coflow, `retry_period` after its release | Their state is that of hosts that never got its list or flows. |
| The holder has no copy of a flow whose release is undone | The same holds if the flow is unreleased and the holder has lost its disk. This is then the last copy. |
| Witnesses of a cluster of two or three are empty | Inside the fault model, one can have lost its disk while the other was never filled. |
| The only host with the commit is silent | It cannot be told from a lost one, for which nobody may wait. When it returns, the owner overwrites its replica. Adopting the release then would shorten the wrong answer but not prevent it, and was not built. |

**The campaign's exemptions stay.** Without them, 196 of the `many-disks` seeds 1 to 1,000 fail: at least 97 in `P1/lost-data`, which counts
errors, 54 in `P1/read-after-release`, 14 in `P2/conflict`, 1 in `P4/false-success` and 173 in `leak`. In those 14, a miss follows a success after
two or more disks were replaced at once, in 10 of them all the disks of a cluster of three to eight. The 54 were not diagnosed one by one.

**Cost.** After two witnesses have lost their disks, a lead that restarts before it has refilled them ends its running bulk coflows. A bulk coflow
resumes one round trip later, or an eighth of `outcome_timeout` later if a receiver is silent.

**Tests.** `QuorumTest.LeadThatMayHaveLostASuccessDoesNotMissTheCoflow`, `RestoredLeadTest`.
`tests/reproductions/operations/restored_cluster_undoes_release.py` is expected to fail.

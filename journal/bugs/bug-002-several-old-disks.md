# K2: Several lost or restored disks undo releases and decisions

Status: fixed

**Found by** the `many-disks` campaign of the simulator.

**Symptom.** Released flows were readable again, or a bulk coflow got a second decision or outcome.

**Cause.** An owner and the witnesses that had a commit all lost it, and still formed a quorum.

**Fix.** An empty or restored directory has a new id and no vote; see [directory-votes.md](../directory-votes.md). Requests fail with `unavailable` until `coflow recover`, which quarantines the inherited flows and
resumes no coflow.

Release 0.6.0 tried to infer the loss from the replicas: a lead that found two witnesses without a watermark resumed nothing. That lowered the failing seeds of 1 to 600 only from 16 to 12,
since restored disks have watermarks, and it is deleted. Two of its measures remain, and help after an undeclared rollback of several block devices, which no host can detect. A resuming lead polls its
receivers and listed senders before it decides anything. An owner adopts the releases of a witness that it compares only after its catch-up.

**Cost.** An operator must act after an owner and half of its witnesses have lost their disks together.

**Tests.** `DirectoryVoteTest.RestoredClusterUndoesNoRelease`, `QuorumTest.LeadThatMayHaveLostASuccessDoesNotMissTheCoflow`, `RestoredLeadTest`, `LostCommitTest`. Scripts:
`operations/restored_cluster_undoes_release` and `status/many_disks_seeds_fail`.

# K763: A disk from an earlier history undoes a release that the witnesses still record

Status: fixed
Severity: wrong answer

**Found by** seeds 75850054 and 76301396 of the simulator's `many-disks` campaign.

**Symptom.** `P1/read-after-release`. A receiver and all its witnesses lose their disks, so it starts a new history. A job releases a coflow there. The receiver then returns to a disk of its
first history, and `Read` returns the released flows.

**Cause.** In a merge of two histories, the facts on the owner's disk replaced those of the other history. Repeating the other history's releases fixed only the first seed.

**Fix.** Histories never merge; see [directory-votes.md](../directory-votes.md). The owner fails with `unavailable`, and `coflow recover` quarantines what it inherits.

**Tests.** `LostCommitTest.DiskOfAnEarlierHistoryUndoesNoRelease`, `HistoryTest`. Script: `status/history_merge_undoes_release`.

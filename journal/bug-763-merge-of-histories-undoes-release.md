# K763: A disk from an earlier history undoes a release that the witnesses still record

Status: partly fixed
Severity: wrong answer
Remaining: In seed 76301396 of the `many-disks` campaign, a released flow is still readable after such a merge, for an undiagnosed reason.

**Found by** seed 75850054 of the simulator's `many-disks` campaign.

**Symptom.** `P1/read-after-release`, beyond the fault model. A receiver and all its witnesses lose their disks, so it starts a new history. A job
releases a coflow there. The receiver then returns to a disk of its first history, and `Read` returns the released flows.

**Cause.** In a merge of two histories, the facts on the owner's disk replaced those of the other history, including its releases.

**Fix.** The owner repeats those releases before it answers a `Read`. That includes a job's release of a coflow whose manifest that history lacked, except
in a history of 0.5.0, which records an expiry in the same way. A record that has expired is a case of K2.

**Cost.** None.

**Tests.** `LostCommitTest.DiskOfAnEarlierHistoryUndoesNoRelease`, which failed without the fix.

`status/history_merge_undoes_release` is expected to fail.

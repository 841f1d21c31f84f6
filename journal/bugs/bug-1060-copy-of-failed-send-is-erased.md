# K1060: After both disks are lost, a holder erases the copy that a failed `Send` has written again

Status: fixed
Severity: other

**Found by** seed 201143 of the `durability` campaign, as `P1/erased-data`.

**Symptom.** A coflow completes, and its receiver is paused before one sender has the result. That sender loses its disk and repeats its `Send`, which writes a new
copy and fails with `outcome_unknown`. The receiver then loses its disk too, and starts a new history. The sender erases its copy instead of keeping it as an orphan.
Both copies that the completion promised were destroyed within the repair time, so `Read` fails either way, but `coflow orphans export` could have saved the flow.

**Cause.** From the frames: the new directory had seen no incarnation of the receiver when it wrote the copy, and accepts the first one's verdict that the coflow is unknown.

**Fix.** During a directory's first incarnation, a copy that is written before any contact with its receiver has no generation, so only a release or a confirmation lets it be erased.
A later incarnation without an entry for that receiver has never held a copy for it, and trusts its first contact as before. Otherwise ordinary crashes would leave orphans.

**What remains.** A `Send` that is repeated after faults have destroyed every acknowledged copy is [K1708](bug-1708-repeated-send-last-copy.md).

**Tests.** `OrphanTest.EmptyDiskKeepsTheCopyThatItWroteBeforeItsFirstContactWithTheReceiver`. Script: `status/copy_of_failed_send_is_erased`.

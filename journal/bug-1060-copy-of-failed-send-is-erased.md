# K1060: After both disks are lost, a holder erases the copy that a failed `Send` has written again

Status: open
Severity: other

**Found by** seed 201143 of the `durability` campaign, as `P1/erased-data`.

**Symptom.** A coflow completes, and its receiver is paused before one sender has the result. That sender loses its disk and repeats its `Send`, which writes a new
copy and fails with `outcome_unknown`. The receiver then loses its disk too, and starts a new history. The sender erases its copy instead of keeping it as an orphan.
Both copies that the completion promised were destroyed within the repair time, so `Read` fails either way, but `coflow orphans export` could have saved the flow.

**Cause.** From the frames: the new directory had seen no incarnation of the receiver when it wrote the copy, and accepts the first one's verdict that the coflow is unknown.

**A possible fix.** Such a copy could become an orphan. That would also leave orphans after ordinary crashes around two hosts' first contact.

**Remedy.** The job still has the source of a `Send` that has failed.

**Tests.** Script: `status/copy_of_failed_send_is_erased`.

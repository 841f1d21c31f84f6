# K41: a mirror and a repair share a transfer id

Status: fixed

**Found by** the independent, model-run test of retention.

**Symptom.** After `MoveReceiver`, one of the two never ended.

**Cause.** Grants name only the coflow and the flow, and `CopySender` dropped a second copy with that id without a
result. A result did not name the receiver either, so a duplicate could confirm the other copy.

**Fix.** The second copy waits for the first. CopyResult has the receiver as a trailing field, and the destination tells
the two offers apart.

**Cost.** Two or three bytes in each CopyResult. The results of a host on 0.5.0 stay ambiguous.

**Tests.** `RebuildTest.MirrorAndRepairOfOneAttemptBothEnd`,
`tests/reproductions/retention/mirror_blocks_repair_after_move.py`.

# U17: A drain waits for orphans until somebody prunes them

Status: open
Severity: hang

**Found by** the independent check of 0.7.0, seed 1100301, which has no operator.

**Symptom** `coflow drain` names the orphans and `coflow orphans prune`, and does not end before `orphan_retention`. Orphans arise only after a disk fault or a removal.

**Cause** An orphan may be the last copy of an acknowledged flow, and a finished drain allows the disk to be destroyed.

**Options that were rejected** Dropping them loses data. Handing them over is built for a lost or removed receiver. For the others, the new host would start a new `orphan_retention`, and
pruned orphans returned that way ([K1151](bug-1151-partner-returns-pruned-orphans.md)). A receiver's own orphans have no manifest and no holder, so no frame can move them. See [drains](../erasure-evidence.md#drains).

**Tests** `KnownLossTest.DrainEndsAlthoughTheHostHasOrphans` is expected to fail.

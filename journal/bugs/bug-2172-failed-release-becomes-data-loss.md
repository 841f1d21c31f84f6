# K2172: A failed `Release` on a full disk and an undone removal end in `data_loss`

Status: fixed
Severity: wrong answer

**Found by** a reading of the fix of K2075, and then shown in the simulator.

**Symptom** A `Release` fails as not durable yet, because the receiver's disk is full. The host is then removed for `copy_retention`, and returns. `Read` gives `data_loss`, and `flows_lost` rises, although the job had asked for the release.

**Cause** The drop of the flows overtakes the blocked records, to free the disk. The fact of the release has a payload, and so stays behind. The holder erases its copy once the witnesses have that fact, and a deputy erases it there.

**Fix** The receiver logs a tombstone before the drop, as a holder does. It has no payload, so it overtakes too. A start repeats the release for each such tombstone.

**Rejected** Holders could keep their copies until the receiver's disk has the release. That needs one more prompt sync for most coflows, and frees nothing while that disk has failed.

**Cost** One small record, and its drop, for each released holding of a successful coflow.

**Tests** `OrphanTest.FailedReleaseAndAnUndoneRemovalAreNoDataLoss`.

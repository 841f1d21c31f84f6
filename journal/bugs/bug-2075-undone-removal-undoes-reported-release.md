# K2075: An undone removal undoes a release that `Read` has reported on a full disk

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for undone removals. The fix of K1992 had caused it, and it was in no release.

**Symptom** A receiver's disk is full, so only its witnesses have a release. `Release` fails as not durable yet, but `Read` reports that the flows were released. The daemon is killed, is removed for longer than `copy_retention`,
and returns with its intact disk. `Read` then returns the flows.

**Cause** `Read` reported a release from memory. A deputy erased the witnesses' record of it, and the disk had the synced version, so it kept its older fact.

**Fix** `Read` reports a release, whole or partial, only once this host's disk has the coflow's facts. Until then the release is undecided, as the error of `Release` says: it takes effect unless the witnesses' record is erased too, and the job repeats it.
See [undone removals](../undone-removals.md).

**Cost** A `Read` that overtakes a `Release` waits for one sync. While the disk cannot store the release, such a `Read` fails with `unavailable` after five times `outcome_timeout`. After a partial release that includes a `Read` of all flows, but not one that names only other flows.

**Tests** `OrphanTest.ReadReportsNoReleaseThatAnUndoneRemovalCanUndo`, `history/undone_removal_undoes_release_on_full_disk`.

# K2122: On a full disk, `Read` waits for a partial release that the disk already has

Status: fixed
Severity: other (regression)

**Found by** the independent, model-run test of the operator's tools. The fix of [K2075](bug-2075-undone-removal-undoes-reported-release.md) has caused it, and release 0.7.0 returns the flows.

**Symptom** A job has released one of three flows, and that `Release` has succeeded. Another process later fills the receiver's disk, and the sender dies. From then on, a `Read` of all flows fails with
`unavailable`: "the release of coflow 1 is not durable yet". The manual allows that only for a release that the disk cannot store.

**Cause** `FactLog::AreFactsDurable` covers every fact of the holding. The repair records a new holder in the manifest, and the full disk cannot store that change.

**Fix** Each holding counts its uncommitted releases, and `Read` waits only for those.

**Cost** If the daemon restarts while its disk is full, and catches up with a change of that manifest, it takes the change for a release. A `Read` that depends on a release then waits for space.

**Tests** `OrphanTest.ReadWaitsForNoChangeAfterASyncedRelease`, `operations/full_disk_fails_read_after_synced_release`.

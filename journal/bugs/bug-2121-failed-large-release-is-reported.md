# K2121: `Read` reports a large partial release that no disk has, and a restart undoes it

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's tools. Release 0.7.0 has it too. The fix of [K2075](bug-2075-undone-removal-undoes-reported-release.md) does not cover it.

**Symptom** A receiver has 20,000 flows of a coflow, and lacks its witnesses for 10 s. A `Release` of 2,000 of them fails as not durable yet. After the heal every host is repaired, and `Read` says that
all 2,000 were released. After a clean restart of the daemon, it returns about 1,650 of them.

**Cause** `Readers::AdvanceRelease` marks every flow as released in memory, but `Manifest::WriteParts` writes only 128 parts, or about 3,500 flows, for each commit. Only the waiting operation writes the next ones, and its
timeout has erased it. `FactLog::AreFactsDurable` is then true, because it does not know of the manifest's unwritten parts.

**Fix** The holding notes that it has releases that are only in memory. A `Read` that would report one first writes the remaining parts, a slice for each commit.

**Tests** `OrphanTest.ReadReportsNoReleaseThatIsOnlyInMemory`, `operations/failed_large_release_is_reported_and_undone`.

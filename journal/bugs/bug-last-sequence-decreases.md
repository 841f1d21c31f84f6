# A compaction lowers the log's last sequence

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows, as a lead.

**Symptom.** After a restart, the log could end before a position that the host had reported. Holders took that for a rollback, and kept obsolete copies as orphans.

**Cause.** Recovery takes the highest sequence of any entry, and compaction removes drops that nothing needs.

**Fix.** A frame that retires a segment also drops an unused group at the last sequence.

**Tests.** `DirectoryIdTest.LastSequenceSurvivesTheCompactionOfItsEntry`.

# K1946: After an undone removal of the lead, Read of a missed coflow omits a flow silently

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for stored data.

**Promise** After a miss, a `Read` of all flows returns those that arrived and names the others, or fails (S19, S8).

**Symptom** A receiver has one of two flows when it lists the lead in `removed_host_ids` for 6 s. The coflow goes on, and misses while the receiver is down. After the receiver's first start, `Read` rightly
fails with `kMissed`. After its second, `Read` succeeds with no flow and `missing_flows` [1], so flow 0 is in neither list. 0.7.0 returns flow 0.

**Cause** The removal closes the holding, which logs its missing flows. `Inventory::ResumeHolding` clears that list only in memory, and `EnterState` only for a sealed holding.
The first start suspends the holding, and records the miss with an empty manifest. The second restores the old list beside that manifest, so `has_whole_list` in `Readers::AdvanceRead` is true.

**Fix** The logged list has the digest of its manifest, and a start drops a list whose digest is not the fact's. Unlike a record that revokes the list, that also covers a
restored disk, and a crash before the fact was written.

**Cost** One trailing field, which needs no conversion. A list that an earlier release has logged is trusted as before.

**Tests** `RevokedReportTest.ListOfMissingFlowsCountsOnlyWithItsManifest`, `history/undone_removal_leaves_old_missing_flows`.

# K931: A host with a failed disk never drains, and keeps `lagging_witnesses` above 0

Status: partly fixed
Severity: other

Remaining: A host with a failed disk still cannot finish a drain if it is one of the last two hosts, and a removed host has left facts with them

**Found by** the independent, model-run test of operations as a lead, and then shown on daemons.

**Symptom.** O1, O5. The other hosts replace it as a witness, but its own gauges still count those replicas, and `coflow drain` exits with
11.

**Cause.** A witness learned of its replacement, and announced its drain, only by storing a vote. The last commits of a drain also waited
for the local disk.

**Fix.** A witness that cannot write notes in memory that the set no longer names it, or that it may leave, and announces its drain in a
WitnessNotice. Those commits wait only for the witnesses, for whom they are made.

A lead whose disk has failed also announces a success once every witness, and at least two, have synced it. Receivers already took such a success as final when the lead was silent.

**Cost.** A trailing field in WitnessNotice.

**What remains.** The last two hosts are both needed to change the set of a removed host, and a vote counts only once it is synced. An unsynced one could be forgotten if the disk
works again, so that two deputies could choose different sets. Such a host must be stopped and declared.

**Tests.** `QuorumTest.HostWithAFailedDiskDrains` and `.LeadWithAFailedDiskAnnouncesASuccessThatEveryWitnessHas` fail without the fixes. Scripts: `store/failed_disk_never_drains`,
`store/failed_disk_of_lead_blocks_drain`. `KnownLossTest.OneOfTheLastTwoHostsDrainsWithAFailedDisk` is expected to fail.

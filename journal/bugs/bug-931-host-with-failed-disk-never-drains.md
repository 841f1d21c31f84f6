# K931: A host with a failed disk never drains, and keeps `lagging_witnesses` above 0

Status: partly fixed
Severity: other

Remaining: A host with a failed disk still cannot finish a drain if it has an uncommitted success as a lead, or is one of the last two hosts

**Found by** the independent, model-run test of operations as a lead, and then shown on daemons.

**Symptom.** O1, O5. The other hosts replace it as a witness, but its own gauges still count those replicas, and `coflow drain` exits with
11.

**Cause.** A witness learned of its replacement, and announced its drain, only by storing a vote. The last commits of a drain also waited
for the local disk.

**Fix.** A witness that cannot write notes in memory that the set no longer names it, or that it may leave, and announces its drain in a
WitnessNotice. Those commits wait only for the witnesses, for whom they are made.

**Cost.** A trailing field in WitnessNotice. The drain still waits for a coflow whose outcome this host had yet to commit as its lead; such
a host must be stopped and declared.
So must one of the last two hosts, if a removed host has left facts with them.

**Tests.** `QuorumTest.HostWithAFailedDiskDrains` fails without the fix. Script: `store/failed_disk_never_drains`.
`store/failed_disk_of_lead_blocks_drain` is expected to fail.

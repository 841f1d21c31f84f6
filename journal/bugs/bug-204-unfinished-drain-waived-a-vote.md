# K204: An unfinished drain waived the vote of an omitted witness

Status: fixed
Severity: lost data

**Found by** seed 334 of the simulator's `durability` campaign.

**Symptom.** Of two hosts, one was draining and the other's cluster file omitted it. That host then committed alone, and its
disk loss undid a release and lost a flow.

**Cause.** The fix of K25 waived the vote of any host that was draining when it left the file.

**Fix.** Only a host whose drain this coordinator has let finish is waived.

**Cost.** A host that is removed before its drain ends must be in `removed_host_ids`, as the manual says.

**Tests.** `QuorumTest.UnfinishedDrainWaivesNoVote`, `DurabilitySeedTest`.

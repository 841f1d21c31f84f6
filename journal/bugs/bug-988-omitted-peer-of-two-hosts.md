# K988: Of two hosts, one whose cluster file omits the other can lose flows and releases

Status: fixed
Severity: lost data

**Found by** the simulator's campaign at commit e080d01d.

**Symptom.** In `durability` seed 76236644, that host acknowledges a flow and loses it with its disk. In 76366734, its release is undone
when the file is corrected.

**Cause.** It committed alone, as a cluster of one host.

**Fix.** The cluster file changes no quorum, and a host starts no history without a witness unless `allow_single_copy` is set; see [directory-votes.md](../directory-votes.md).

**Tests.** `QuorumTest.HostWhoseClusterFileOmitsItsOnlyPeerCommitsNothing`. Script: `status/omitted_peer_of_two_hosts`.

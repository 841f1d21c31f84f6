# K1000: Of four hosts with one down, a replaced disk stops the two intact ones

Status: fixed
Severity: other

**Found by** the [check with an operator](../operator-check.md). Release 0.6.0 does not have it, because it counted the empty disk's vote.

**Symptom.** One of four hosts has been down for longer than the repair time, and another returns with an empty disk. The two hosts that never stopped
complete no stored coflow and ask for `coflow recover`. They still deliver their flows. Five hosts are not affected.

**Cause.** `ChooseVoters` keeps a lost witness that no host can replace. Only one of the three witnesses then has a vote, and the change that would add
the new directory needs two.

**Fix.** A lost witness leaves the set if the two others respond. The three running hosts then have the quorums of a cluster of three.

**Tests.** `QuorumTest.ReplacedDiskStopsNoneOfFourHostsWithOneDown`. Script: `history/four_hosts_stop_after_disk_replacement`.

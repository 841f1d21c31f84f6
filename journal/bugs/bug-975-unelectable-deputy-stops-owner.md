# K975: In a cluster of three, a deputy's ballot stops the commits of a running host

Status: partly fixed
Severity: other
Remaining: A host that was paused or cut off until both others had elected a deputy still commits nothing while one of those is down, as after a restart, unless `coflow recover` is run on it.

**Found by** the independent, model-run test of clients' histories.

**Symptom.** O4, S7: one of three hosts received nothing but could send. After 10 s the other two completed no stored coflow and confirmed no release. One host stopped
likewise if only its link to the third was cut, or if it paused for 17 s while the third was isolated.

**Cause.** A deputy began its election once a write quorum of the witnesses had responded to its search. Of two witnesses, it is that quorum itself. Its ballot ended the owner's
session, and the owner's next election needed both witnesses.

**Fix.** A deputy stores no ballot until a read quorum has responded, counted as in the election. A witness that hears the owner thus makes it resign first. Its search also ends when its own host hears the coordinator again.
No quorum of an election or a commit has changed.

**Rejected design.** It was not built: an owner that has not restarted could be elected again by a write quorum. But a replacement daemon can have committed on only the other witness meanwhile, and both would then commit.

**Cost.** A deputy that lacks a quorum queries each silent host every 250 ms. A witness of 0.5.0 still ends the session.

**Tests.** The four tests of `DeputyBallotTest` fail without the fix. Script: `history/one_way_partition_stops_three_hosts`.
`history/elected_deputy_stops_returned_owner` is expected to fail.

# K108: After a failover in mid-reply, one lost datagram was never repaired

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** The gather missed although the second replica had its reply.

**Cause.** The dead host's partial reply made retries grant nothing, which tells a sender that its announcement has
arrived.

**Fix.** Only the current replica's announcement counts, also when later bytes reveal its loss.

**Cost.** None.

**Tests.** `GatherRecoveryTest.LostAnnouncementAfterAFailoverIsRepaired`. Script:
`gather/lost_announcement_after_failover`.

The script's setup sometimes saw the handler run on both replicas. That is an ordinary hedge: in 14 runs of the setup on 0.6.0, the 11 with two handler runs
each counted one `requests_hedged`, about 55 ms after the start, and every gather returned one reply. The script now repeats its setup until a gather is not hedged.

# K1973: The lead of a cancelled or late coflow pings a dead receiver 33 times a second

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes for control traffic. Release 0.7.0 has it too.

**Symptom** 39 hosts each cancel one coflow to a dead host, which is then offered 1,300 packets a second, against 190 without the cancels. A miss with `finish_late` does the same. The rate grows with the number of leads.

**Cause** `LedCoflow` announces every status of low priority with the urgency of a demotion. That lasts until the deadline of a cancelled coflow, here an hour, and for `copy_retention` with `finish_late`,
also when every sender knows the status. The remedy proposed for K1950, in which only the lead repeats a demotion, would leave this.

**Fix** That of [K1950](bug-1950-demoted-shuffle-floods-silent-sender.md): all leads pass the status to one proxy.

**Tests** `DemotionProxyTest.LeadsSpareASilentReceiver`, and `tests/reproductions/fleet/leads_flood_dead_receiver.py`.

# K875: A fast lead receives separate gathers from slow hosts about two at a time

Status: fixed
Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom.** B14: an idle lead of 10 Gbps runs 20 gathers, each for 8 MB from its own host of 100 Mbps, which takes 0.7 s. Only 6
to 12 meet a deadline of 4 s. As one gather, all 20 replies do.

**Cause.** The grants of the earliest gathers filled the ingress window while their bytes waited at the slow senders.

**Fix.** A flow counts in the window with at most its sender's share of the port's rate. The window exists to protect the switch buffer,
and senders whose rates sum to less than the port's cannot fill that. This also applies to stored flows.

**Cost.** None if all hosts have the same `link_mbps`. The fix relies on that setting, so it does not help if a sender's is too high.

**Tests.** `SlowSenderTest.SeparateGathersOverlap` fails without the fix. Script: `gather/slow_links_serialize_gathers`.

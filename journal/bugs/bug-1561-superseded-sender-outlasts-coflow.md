# K1561: A sender that misses the end of a coflow keeps using its grant

Status: fixed
Severity: split priority

**Found by** the simulator: seed 1014570 of `standard`, at commit 9944feb0.

**Symptom.** A sender sends payload at the normal priority 230 ms after a partition has healed, for a coflow that completed during the partition.

**Cause**, from the frames of that seed. Host 5 has a second attempt of flow 0, and a grant from 1,954 ms that its overloaded port uses only slowly. The coflow completes with another
attempt at 2,321 ms, while host 5 is cut off. The heal is at 2,455 ms, but the lead repeats the final status only at 2,978 ms. Host 5 asks nothing, because it still has a grant, and the grant of a
stored flow does not expire. So it sends the rest of that grant, 8.5 KB, until 2,685 ms. Every other sender has finished by then, so no coflow misses because of it.

**Fix.** A receiver repeats a success at the urgent backoff to a sender whose flow another took over. That was not enough on a port so slow that the sender drops its Pongs, for which
retransmissions wait. So a receiver also answers payload of a coflow that has succeeded with the status.

**Tests.** `SupersededSenderTest`.

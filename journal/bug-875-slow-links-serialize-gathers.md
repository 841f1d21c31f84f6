# K875: A fast lead receives separate gathers from slow hosts about two at a time

Status: open
Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom.** B14: an idle lead of 10 Gbps runs 20 gathers, each for 8 MB from its own host of 100 Mbps, which takes 0.7 s. Only 6
to 12 meet a deadline of 4 s. As one gather, all 20 replies do.

**Cause.** Not confirmed. The grants of the earliest gathers probably fill the ingress window while their bytes wait at the slow
senders.

**Fix.** None has been attempted.

**Cost.** None.

**Tests.** Script: `gather/slow_links_serialize_gathers`, expected to fail.

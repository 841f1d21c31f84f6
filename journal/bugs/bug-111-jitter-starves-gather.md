# K111: Jitter of 2 ms starved the only gather of an idle port

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** A gather of 70 ms of port time was demoted, and missed a timeout of 5 s.

**Cause.** Reordered probes moved the uplink's overload level at random, and its floor of zero kept them from
cancelling out. A demoted gather then got no grant, and no timer woke the port when the level expired.

**Fix.** Only a delay beyond those of recent reference probes counts as a queue, and the port wakes at the expiry.

**Cost.** An upstream queue that is shorter than the jitter is not seen.

**Tests.** `GatherRecoveryTest.JitterIsNotTakenForAnOverloadedUplink`. Script: `gather/jitter_starves_gather`.

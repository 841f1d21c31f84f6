# K865: Rare reordering starves the only gather of an idle port

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** B14: with 5% of the datagrams 5 ms late, a gather of 1 ms of port time was demoted and missed a timeout of 300 ms.

**Cause.** One delayed probe raised the uplink's overload level by 3.5, and two demoted every query. References were delayed too
seldom for the estimate of the jitter (K587).

**Fix.** A sample that would raise the level by over 1 counts only if three further probes, each sent at once, meet a queue too.
With one such probe, 20 of 4,000 simulated gathers were still demoted, against 248 before. Waiting for three regular probes
instead left `OverloadTest.MostQueriesCrossOverloadedUplinksInTime` with 64% on time.
The added probes also made a fall of the port's own path rate look like an upstream queue for longer, which `CapacityTest` showed. So the
slowdown restarts when the estimate of that rate falls.

**Cost.** A port with few samples reacts three round trips later.

**Tests.** `GatherIsolationTest.RareReorderingIsNoOverloadedUplink`, which failed without the fix. Script:
`gather/rare_reordering_starves_gather`.

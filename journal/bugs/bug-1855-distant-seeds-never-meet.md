# K1855: Simultaneous seeds more than 100 ms apart never meet

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of deployment environments.

**Symptom.** Two seeds with a round trip of 120 ms each listed only themselves.

**Cause.** Each later seed query closed its socket after 100 ms.

**Fix.** A response is accepted for 3 s, on the node's socket.

**Tests.** `JoinerTest.LaterSeedQueriesUseTheNodesSocketAndAwaitSlowResponses`. Script: `field/distant_seeds_never_meet`.

# K1952: A replica that turns slow delays every gather that spreads its shards over it

Status: fixed
Severity: missed deadlines

**Found by** `TrialWidthTest.SlowZoneIsAvoidedAlthoughNoHedgeCanFinish`, after the fix of K1871.

**Symptom** Twelve shards share two lists of three replicas, and one zone's handlers become slower than the timeout. Until the first calls expire, all 15 gathers miss. With 0.7.0, 5 did.

**Cause** A gather used every replica, and no longer one of each list. A lead did not know the replicas' worker counts, so it spread shards even where one host could run them all at once.

**Fix** A host states its idle workers in each `CallProgressFrame` of an unanswered call. Handlers that take much of the timeout send one for every call anyway, so fast services pay nothing.
A gather without the time for hedges gives a host up to half of that count before it spreads. The lead's estimate falls at once and rises slowly. It starts at 0, and a host of 0.7.0 counts as 0, so those gathers spread as before.

Spreading only after a queue has been seen would miss on an idle cluster, and oscillate. A gather that has time for hedges still spreads evenly: a slow replica delays it by a hedge until it is avoided.

**Cost** A service that declares far more workers than it can run at once, and whose handlers take a quarter of the timeout, has a gather's calls on fewer hosts again, as in 0.7.0.

**Tests** That test with 12 shards. `GatherTest.LongCallsStaySpreadWhileOneReplicaLacksTheWorkersForAll` guards K1871.

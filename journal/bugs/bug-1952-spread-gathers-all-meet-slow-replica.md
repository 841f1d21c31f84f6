# K1952: A replica that turns slow delays every gather that spreads its shards over it

Status: open
Severity: missed deadlines

**Found by** `TrialWidthTest.SlowZoneIsAvoidedAlthoughNoHedgeCanFinish`, after the fix of K1871.

**Symptom** Twelve shards share two lists of three replicas, and one zone's handlers become slower than the timeout. Until the first calls expire, all 15 gathers miss. With 0.7.0, 5 did.

**Cause** A gather now uses every replica, and no longer one of each list. A lead does not know the replicas' worker counts, so it spreads shards even where one host could run them all at once.

**What remains** Spreading only after a queue has been seen would miss on an idle cluster, and oscillate. Hosts could publish their worker counts. The fix stays, because K1871 needed no fault.

**Tests** That test with 12 shards, whose first limit is expected to fail.

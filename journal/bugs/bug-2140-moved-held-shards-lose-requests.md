# K2140: Requests are dropped after held shards have moved

Status: fixed
Severity: other

**Found by** the independent, model-run test of the data path, by reading the code.

**Symptom** A replica exits while a gather holds requests for it. Some of those are sent only after a retry's timeout (simulator).

**Cause** The moved shards keep their order, so a frame's targets can be hosts A, B and A. Lead and relay compare only the first and the last, and take that frame as A's alone.

**Fix** The lead ends such a frame before its last targets, which also works with relays of earlier releases.

**Tests** `ReplicaShutdownTest.HeldShardsThatMoveReachAllTheirNewHosts`.

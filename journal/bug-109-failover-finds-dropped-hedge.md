# K109: A failover never starts on an idle replica that has dropped the hedge of the same call

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** G9, G12: a failover never starts on an idle replica that has dropped the hedge of the same call. The service has answered a few slow calls of 1.2 s. One of two replicas is killed, and a fast query with a timeout of 1 s follows. The other replica drops the hedge by its prediction, and then ignores the failover although all of its workers are free. Every setting is the default. The control has the same kill, but its earlier calls are fast.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/failover_finds_dropped_hedge.py`, expected to fail.

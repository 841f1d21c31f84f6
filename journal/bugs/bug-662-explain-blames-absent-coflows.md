# K662: `explain` blamed other coflows for a reply that a slow path had delayed

Status: fixed
Severity: other

**Found by** an occasional failure of `test_path_slower_than_link_mbps_is_named` in CI.

**Symptom**: O24: "the egress port served other coflows first", although there was no other coflow.

**Cause**: The lead gave that stage to every transfer that was stalled at the deadline, which a lost datagram causes too. The
sender's `queued` did not tell the two apart either.

**Fix**: The sender says whether another coflow waits at its port. The stage needs such a report since the last new bytes.

**Cost**: A trailing field of CallProgress.

**Tests**: `ShardStageTest`.

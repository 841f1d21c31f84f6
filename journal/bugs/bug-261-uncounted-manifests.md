# K261: No quota counted the manifests of unreleased coflows

Status: fixed

Severity: other

**Found by** a model's reading of the receiver's tables for K93.

**Symptom**: A user could store any number of empty or tiny flows, whose entries take memory at the receiver and its
witnesses. This is a receiver's part of K18.

**Cause**: `max_flow_count` covered only running coflows, and `storage_quota_bytes` only the flows' bytes. Bytes that
continued a waiting Offer also escaped their limit.

**Fix**: A receiver keeps at most ten times `max_flow_count` unreleased flows, and one user its share of that. The bytes
of waiting Offers stay within a quarter of `memory_quota_bytes`.

**Tests**: `ReceiverQuotaTest.ManifestsOfUnreleasedEmptyFlows`.

# K2101: A handover or a repair can exceed the whole `storage_quota_bytes`

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core. Release 0.7.0 has it too.

**Symptom** R2: after a drain, the second copies of one host take 138% of its quota. During a zone's partition, a host of a mixed load had 151%, and refused the `Send`s of both users.
The manual lets such a copy exceed only `user_quota_share`; see [K816](bug-816-handover-exceeds-user-share.md).

**Cause** For a handover, and a repair without an alternative, `CopyReceiver::HandleOffer` asks only `CopyStore::IsFull`. That counts neither the size of the new copy nor the reserved ones.

**Fix** Such an offer must fit in the quota, with its size and the reserved copies. It may still exceed the user's share.

**Cost** A drain or a repair waits while no host has room for the whole copy.

**Tests** `CopyHolderTest.HandoverStaysWithinTheStorageQuota`, `store/handover_exceeds_storage_quota`.

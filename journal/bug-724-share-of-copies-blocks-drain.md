# K724: A drain never ends if one user has its share of second copies on the other hosts

Status: open
Severity: other

**Found by** the independent, model-run test of the store.

**Symptom.** O1. A draining host holds one copy of 1 KB. The two hosts that could take it are at 78% of
`storage_quota_bytes`, all of one user. `coflow drain` exits with 11. Release 0.5.0 drains the host.

**Cause.** Since the fix of K18, `CopyReceiver::HandleOffer` applies the share to every offer with `has_alternative`.
`Repairer::OfferHandover` always sets that flag, however often it was refused.

**Tests.** `store/share_of_copies_blocks_drain`.

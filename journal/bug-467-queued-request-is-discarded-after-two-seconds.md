# K467: With no fault, a request that waits for 2 s at its lead is still discarded

Status: open

Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom**: One gather with eight requests of 1 MB misses 12 s on an idle link of 10 Mbps, which carries nothing from
2.8 s to 7 s. The daemon of 0.5.0 takes 8 s. At 100 Mbps, the script of K461 still failed in two of three runs. This
breaks B14 within the limits of R1.

**Cause**: The fix of K461 keeps a download whose sender says that its bytes are queued. `OutboundTransfer::HandleGrant`
says so only if `IsBulk`, and `MakeGatherSpec` makes no gather bulk. So only the timeout changed.

**Tests**: `gather/queued_request_is_discarded_after_two_seconds`.

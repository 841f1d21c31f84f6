# K1104: A drain ignores the copies of a receiver that is no longer in `removed_host_ids`

Status: fixed
Severity: lost data

**Found by** reading the fix of [K1150](bug-1150-drain-ignores-orphans-of-removed-receiver.md), before any release had it.

**Cause.** The witnesses erase the facts of a removed receiver. If an operator then deleted its id from `removed_host_ids`, it looked like a host that had drained, whose copies are obsolete.

**Fix.** Copies count as obsolete only in their receiver's current generation, which a removal ends for good. The drain hands any others to two partners.

**Tests.** `LastPartnerTest.DrainWaitsAlthoughTheReceiverIsNoLongerListedAsRemoved`.

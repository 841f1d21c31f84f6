# K9: A queued retransmission, or a restarted lead, kept the normal priority for over 200 ms

Status: fixed

**Found by** the fault campaigns of release 0.5.0: `coflow sim --campaign 61051692:1` (428 ms) and `61023458:1` (258
ms).

**Cause**: In the first seed, a repeated grant crossed the bytes that it requested. The retransmission waited at the
sender's port, and a receiver relays no demotion to the sender of a stored flow. In the second, the lead crashed before
any receiver had its demotion, and announced nothing while its recovery waited for a witness.

**Fix**: A grant for a flow that has been sent whole expires after 100 ms. If the receiver then asks again, the next one
does not expire. A lead syncs an announced demotion to its own disk, and repeats it during its recovery; see K118. A
resumed demotion counts as announced only after its commit, because another replica can still have an admission until
then.

**What failed**: Relaying the demotion to the senders of stored flows added datagrams under overload; see
[rare-priority-splits.md](../rare-priority-splits.md).

**Cost**: One fact and one sync for each demoted bulk coflow. A retransmission behind a full port can need a second
grant.

**Tests**: `QueuedResendTest`, `LeadPriorityTest.RecoveringLeadRepeatsTheDemotionThatOnlyItsDiskKnows`. Both seeds pass.

# K724: A drain never ends if one user has its share of second copies on the other hosts

Status: fixed
Severity: other

**Found by** the independent, model-run test of the store.

**Symptom.** The hosts that could take a draining host's copy are at 78% of their quota, all of one user, and the
drain does not end (O1).

**Cause.** The share of K18 applied to handovers.

**Fix.** It does not, because a handover adds nothing to the user's copies in the cluster.

**Cost.** None.

**Tests.** `CopyQuotaTest.HandoverMayExceedTheShare` fails without the fix. Script: `store/share_of_copies_blocks_drain`.

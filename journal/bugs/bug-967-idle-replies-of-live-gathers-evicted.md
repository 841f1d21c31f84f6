# K967: A shard evicts the replies of a live gather that waits for its turn

Status: fixed
Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom.** R2, B14; caused by the first fix of K962. Without a fault, a gather that waited behind a more urgent one lost its replies, even to a user above its share.
Its handlers ran again, and it missed. In a one-way partition, the replies stayed pinned.

**Cause.** That fix took a gather without a grant for 1 s for dead, and one with grants for alive.

**Fix.** The shard asks the lead instead; see K962. A user above its share evicts no other user's unsent replies.

**Cost.** See K962.

**Tests.** `UnsentReplyTest`, whose tests fail without the fix, except that of the partition. Scripts: `gather/user_above_share_evicts_other_user`, `gather/live_gather_loses_waiting_replies`
and `gather/one_way_partition_pins_shard_quota`.

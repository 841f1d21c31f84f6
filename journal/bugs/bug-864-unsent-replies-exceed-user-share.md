# K864: One user's unsent replies take 97% of a shard's quota

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** R2: after one user's lead had crashed, 10 of 10 replies of 8 MB for another user failed with `resource_exhausted`.

**Cause.** The fix of K581 lets the replies of accepted calls exceed the user's share by three quarters of the rest, and compared
the user's bytes without the new reply.

**Fix.** What a user holds above its share is only borrowed. If a user below its share finds no room, the shard evicts such replies, sent or not, and an unsent
one fails with `resource_exhausted`. Unanswered calls cannot be evicted, so they stay within the share.

**What failed.** A fixed margin either left other users a sixteenth of the quota, or refused the replies of `gather/unreachable_senders_starve_live_shards`, whose only
user needs 90%.

**Cost.** A reply above the share can fail after it was announced. Its gather then fails over or misses.

**Tests.** `GatherIsolationTest.UnsentRepliesLeaveRoomForAnotherUser` and `.DiscardedReplyFailsOver` fail without the fix. Scripts:
`gather/unsent_replies_exceed_user_share` and `gather/unsent_replies_leave_little_room`.

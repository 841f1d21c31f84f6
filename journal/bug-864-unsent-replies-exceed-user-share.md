# K864: One user's unsent replies take 97% of a shard's quota

Status: partly fixed
Severity: other

Remaining: One user's unsent replies can still take 94% of a shard's `memory_quota_bytes`, although `user_quota_share` is 0.75

**Found by** the independent, model-run test of the core.

**Symptom.** R2: after one user's lead had crashed, 10 of 10 replies of 8 MB for another user failed with `resource_exhausted`.

**Cause.** The fix of K581 lets the replies of accepted calls exceed the user's share by three quarters of the rest, and compared
the user's bytes without the new reply.

**Fix.** That limit includes the new reply, so other users keep a sixteenth of the quota by default, which holds the largest
reply. A margin of only a quarter of the rest refused the replies of `gather/unreachable_senders_starve_live_shards`, whose only
user needs 90%.

**Cost.** A reply that would cross the limit is refused.

**Tests.** `GatherIsolationTest.UnsentRepliesLeaveRoomForAnotherUser`. Script: `gather/unsent_replies_exceed_user_share`.
The test asks for one reply, and fails without the fix. Its first version asked for four, which only the narrower margin allows;
`gather/unsent_replies_leave_little_room` keeps that case, and is expected to fail.

# K864: One user's unsent replies take 97% of a shard's quota

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** R2: after one user's lead had crashed, 10 of 10 replies of 8 MB for another user failed with `resource_exhausted`.

**Cause.** The fix of K581 let replies exceed the user's share by three quarters of the rest, and compared the user's bytes
without the new reply.

**Fix.** Beyond the share, a reply must fit in a quarter of the rest.

**Cost.** By default, one user's unsent replies are refused at 81% of the quota instead of 94%.

**Tests.** `GatherIsolationTest.UnsentRepliesLeaveRoomForAnotherUser`, which failed without the fix. Script:
`gather/unsent_replies_exceed_user_share`.

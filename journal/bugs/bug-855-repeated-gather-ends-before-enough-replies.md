# K855: After a planned restart, a gather with `min_reply_count` ended before it had enough replies

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** It ended as `shard_failed` with one of two replies, although a third shard was healthy (Q4, Q14).

**Cause.** In the repetition of K546, the node counted the reply of a shard whose error the job already had.

**Fix.** The repetition asks for one more reply for each failed shard.

**Cost.** None.

**Tests.** `GatherSessionTest.RepeatedGatherDoesNotCountTheReplyOfAFailedShard` fails without the fix.
Script: `clients/repeated_gather_ends_before_enough_replies`.

# K973: One user's unsent replies fill a shard's table of calls

Status: fixed
Severity: other

**Found by** a lead of the independent, model-run tests, reproduced in the simulator.

**Symptom.** R2: with `max_coflow_count` of 16, one user had 16 unsent replies at a shard, and another user's calls got `resource_exhausted`. With the defaults, the memory quota fills first.

**Cause.** `user_quota_share` of `max_coflow_count` covered only unanswered calls. Replies above the share were evicted only for lack of memory.

**Fix.** They are also evicted when the table is full and a user below both of its shares has a new call.

**Cost.** The shard of such a reply fails with `resource_exhausted`.

**Tests.** `CallShareTest.CountOfUnsentReplies` fails without the fix. It was not run on real daemons.

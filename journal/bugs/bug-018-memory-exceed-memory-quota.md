# K18: One user can fill a sender's copies, and memory can exceed `memory_quota_bytes`

Status: partly fixed
Severity: other
Remaining: A flow that finds no room is received on top of `memory_quota_bytes`: one at a time, or one for each coflow while the earlier ones are stalled or less urgent.

**Found by** the checks of release 0.5.0.

**Symptom**: One user's coflows, gathers or sends filled a lead's or a sender's tables, and every other user then got `resource_exhausted`.

**Cause**: Only receivers applied `user_quota_share`.

**Fix**: It now also limits a user's coflows, gathers and shards at a lead, and its unfinished sends and their coflows at a sender.
The same holds for a host's second copies, and for the sources in a sender's memory. A repair that no other host can take is exempt.

**Cost**: A single user reaches these limits at three quarters of their earlier values, unless `user_quota_share` is 1.

**Second cause**: Calls, arriving requests, relayed requests, and the reassembly of replies and of stored flows each had their own limit.
With a quota of 64 MiB, a host that was both a shard and a lead grew by 290 MiB.

**Second fix**: They share one `MemoryBudget`, and a user has one share for calls and arriving requests. Those two cannot wait, so they
are refused at the quota. Reassembly can wait, and takes at most half of what they leave. A flow reserves its buffer with its first grant, and
a coflow reserves no more than it leaves, so a more urgent one finds room. Unfinished calls can be waiting for a nested gather, and a reply
can exceed a small quota. So one reply and one stored flow at a time need no room; a further one starts only if that has had no bytes for
100 ms or is less urgent. A gather now frees the partial replies of dead senders when memory is short, as a stored coflow does (K132).
Sent replies do not reduce the limit of reassembly, and are evicted as it grows. The first version counted them, and the independent, model-run
test of the fix showed a gather that missed for it (`gather/retained_replies_slow_reassembly`, `SentRepliesDoNotLimitReassembly`).
It also showed that relayed payloads got a relay's own calls refused (`gather/relay_counts_request_twice`, `RelayedRequestDoesNotDisplaceItsOwnCall`).
They now count after those calls, and are evicted for later ones.

**Its cost**: A coflow receives at most a quarter of the quota at once, instead of three times the quota. A host that is also reassembling evicts
replies and refuses calls earlier, at half of the quota in the worst case. What the host's own jobs submit or leave unread keeps
its separate limits: the sources of `Send`, the requests of their gathers, and replies that wait for a client's socket.

**Tests**: `UserShareTest`, `SharedQuotaTest`. The five tests of the latter that measure the sum failed without the fix. Scripts:
`one_user_fills_senders_copies`, and `gather/roles_exceed_memory_quota`, in which the daemon grew by 60 to 70 MiB in three runs.
`gather/flow_without_room_exceeds_quota` shows one such flow, and is expected to fail.

**What failed.** Commit 931cc7b0 kept the size of the largest reply out of the roles' quota. With quotas of 16 MiB, that brought back K466, K585, K885 and K967, whose gathers miss or fail, so it was undone.
`gather/stalled_flow_without_room_exceeds_quota` shows a second flow beside a stalled one.

# K885: A gather whose replies need 90% of each shard's `memory_quota_bytes` often gets late calls refused

Status: fixed
Severity: other

**Found by** a run of every script after the fix of K18.

**Symptom.** B14. With a quota of 16 MiB and 24 replies of 500 KB from each host, about 20 of 192 calls on healthy hosts fail with
`resource_exhausted`. The script failed in most runs, and held in 3 of 3 before that fix.

**Cause.** A lead sends further requests only when the announced replies leave its port time. Since K18 they also leave it while they wait for
memory, so the requests ran ahead, and their replies accumulated at the shards. A shard then refused even small calls, once the user's unsent replies took `user_quota_share`.

**Fix.** A gather holds its unsent requests while one of its replies waits for memory, until they are due for their handlers' time. At a shard, the share limits only
unanswered calls and arriving requests; replies may exceed it, because they are now evicted for other users (K864).

**Cost.** See K960. A gather whose replies exceed a shard's whole quota can still get calls refused, as in 0.5.0. With 60 replies from each host, 0 to 17 of 960
calls failed in three gathers, against 422 to 561 before the fix, and 5 to 480 in 0.5.0.

**Tests.** `SharedQuotaTest.LeadHoldsRequestsWhileRepliesWaitForMemory` and the test of K886 fail without the fix. Scripts:
`gather/unreachable_senders_starve_live_shards` and `gather/large_gather_gets_calls_refused`.

# K885: A gather whose replies need 90% of each shard's `memory_quota_bytes` often gets late calls refused

Status: open
Severity: other

**Found by** a run of every script after the fix of K18.

**Symptom.** B14. With a quota of 16 MiB and 24 replies of 500 KB from each host, about 20 of 192 calls on healthy hosts fail with
`resource_exhausted`. The script failed in most runs, and held in 3 of 3 before that fix.

**Cause.** A shard refuses a user's calls once that user's unsent replies take `user_quota_share`. The lead now reassembles fewer replies at
once, so they probably stay longer at the shards, while it sends further calls. That was not traced.

**Tests.** `gather/unreachable_senders_starve_live_shards`, expected to fail. It depends on timing, and holds with `user_quota_share = 1`.

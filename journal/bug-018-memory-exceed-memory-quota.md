# K18: One user can fill a sender's copies, and memory can exceed `memory_quota_bytes`

Status: partly fixed

Remaining: `memory_quota_bytes` applies separately to retained replies, arriving requests and reassembly, so a host can exceed it threefold

**Found by** the checks of release 0.5.0.

**Symptom**: One user's coflows, gathers or sends filled a lead's or a sender's tables, and every other user then got `resource_exhausted`.

**Cause**: Only receivers applied `user_quota_share`.

**Fix**: It now also limits a user's coflows, gathers and shards at a lead, and its unfinished sends and their coflows at a sender.
The same holds for a host's second copies, and for the sources in a sender's memory. A repair that no other host can take is exempt.

**Cost**: A single user reaches these limits at three quarters of their earlier values, unless `user_quota_share` is 1.

**What remains**: `memory_quota_bytes` applies separately to retained replies, arriving requests and a lead's
reassembly, so a host with all three can exceed it threefold. No fix of that has been attempted.

**Tests**: `UserShareTest`. The script `one_user_fills_senders_copies` holds.
`gather/roles_exceed_memory_quota` is expected to fail: with a quota of 64 MiB, the daemon grew by 290 MiB.

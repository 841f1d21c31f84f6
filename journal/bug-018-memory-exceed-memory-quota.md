# K18: One user can fill a sender's copies, and memory can exceed `memory_quota_bytes`

Status: partly fixed

**Found by** the checks of release 0.5.0.

**Symptom**: One user's coflows, gathers or sends filled a lead's or a sender's tables, and every other user then got `resource_exhausted`.

**Cause**: Only receivers applied `user_quota_share`.

**Fix**: It now also limits a user's coflows, gathers and shards at a lead, and its unfinished sends and their coflows at a sender.

**Cost**: A single user reaches these limits at three quarters of their earlier values, unless `user_quota_share` is 1.

**What remains**: A sender's second copies and the memory of their sources are not counted by user, so one user's unreleased flows
can still make it refuse every `Send`. `memory_quota_bytes` applies separately to retained replies, arriving requests and a lead's
reassembly, so a host with all three can exceed it threefold. No fix of either has been attempted, and the second has no script.

**Tests**: `UserShareTest`; `tests/reproductions/status/one_user_fills_senders_copies.py`, expected to fail.

# K466: Flows of dead senders keep a gather from receiving the replies of live hosts

Status: open

Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom**: A gather needs any 50 of 80 replies of 2 MB, with a `memory_quota_bytes` of 16 MiB. Six of its 16 hosts are
killed after they announce their replies. It misses on an idle port with 32 to 41 replies, although 50 shards are on
healthy hosts. This breaks B14 and the `min_reply_count` of Q4. The daemon of 0.5.0 passes. One run with the default
quota passed too.

**Cause**: Since the fix of K149, a flow adds its whole size to `InboundGroup::reserved_bytes_` at its first grant, and
keeps it while it is stalled. The dead hosts' flows accumulate until `SelectQueue` starts no other.

**Tests**: `gather/dead_senders_starve_live_shards`.

# K2221: A paused job within its user's limit is disconnected because another user's job pauses

Status: fixed
Severity: failed queries (regression since 0.7.0)

**Found by** the independent, model-run test of the fixes for overloads and clients. Release 0.7.0 does not have it.

**Symptom** Two users each have one stopped job with nine replies of 8 MiB. The daemon closes one connection, and that gather ends with `kNodeLost`; alone, it completes.
The [limits](../../docs/gather.md#limits) name only 96 MiB for each user, and the log blames that user's 71 MiB.

**Cause** `ClientServer::HasExcessUnreadBytes` also applies a total of half of `memory_quota_bytes`, 128 MiB, to each user above an equal part of it. A client pauses only after 64 MiB, so two paused
clients exceed that total. The manual does not state it. From a reading of the code, idle users count in the equal part too.

**Fix** The total is four times a user's limit, and the manual states it. Past it, idle users still count in the equal part.

**Tests** `clients/paused_jobs_of_two_users_are_disconnected`.

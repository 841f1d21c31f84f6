# K581: One user's queued calls make a shard host refuse all other users' calls

Status: open
Severity: other

**Found by** the independent, model-run test of the fixes of gathers, shedding, restarts and memory.

**Symptom.** R2, R9: with default settings, 2,400 requests of 100 KB waited for the suspended server of one user. All
20 calls of another user to its own idle service on that host failed with `resource_exhausted`. That lasts until the
requests expire. K18 and `docs/guarantees.md` name only second copies as exhaustible.

**Cause.** `CallServer::EvictFinishedCalls` counts calls and `cached_bytes_` for all users together, and does not apply
`user_quota_share`. Nor does `RequestRouter::StartDownload`.

**Tests.** Script: `gather/one_user_fills_shard_calls`.

# K581: One user's queued calls make a shard host refuse all other users' calls

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes of gathers, shedding, restarts and memory.

**Symptom.** R2, R9: with default settings, 2,400 requests of 100 KB waited for the suspended server of one user. All
20 calls of another user to its own idle service on that host failed with `resource_exhausted`. That lasts until the
requests expire. K18 and `docs/guarantees.md` name only second copies as exhaustible.

**Cause.** `CallServer::EvictFinishedCalls` counts calls and `cached_bytes_` for all users together, and does not apply
`user_quota_share`. Nor does `RequestRouter::StartDownload`.

**Fix.** `user_quota_share` applies to a caller's unanswered calls, to the bytes of its arriving requests, and, once
nothing can be evicted, to the memory of its calls. Replies may use three quarters of the rest, so that accepted calls can finish.

**Cost.** A sole user's calls are refused at three quarters of those limits, unless `user_quota_share` is 1.

**Tests.** `CallShareTest`. Script: `gather/one_user_fills_shard_calls`.

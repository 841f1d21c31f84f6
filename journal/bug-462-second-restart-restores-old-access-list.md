# K462: A second restart of the daemon admits a caller whom the newest registration denies

Status: open

Severity: wrong answer

**Found by** the independent, model-run test of the gather fixes.

**Symptom**: The newest process of a service, which denies a user, is suspended for 2 s while its daemon restarts twice.
That user then gets replies from an older process. Q11 and Q16 promise `kUnavailable` for 30 s.

**Cause**: `GatherSession::HandleConnect` sends `newer_access_list` once and forgets it, and
`WorkerPool::AnnounceAccessList` announces only the lists of connected registrations, never `awaited_list_`.

**Tests**: `gather/second_restart_restores_old_access_list`.

# K86: a restart restored an older access list

Status: fixed

**Found by** the independent, model-run tests of gathers and of the clients.

**Symptom**: A denied user got replies after a restart of the daemon.

**Cause**: The newest registration was the one that reconnected last.

**Fix**: The request id of a registration holds the time of its first registration, and the daemon orders by it. The
daemon also sends the newest access list to the older registrations, and each returns it with its renewal. Until the
newest process has reconnected, a caller on whom the lists disagree gets `unavailable`, which fails over.

**What failed**: The order alone left the older list in force until the newest process had reconnected.

**Cost**: A new reply and a trailing field in the socket protocol; neither is sent to a peer of 0.5.0. If the newest
process exits while the daemon is down, those callers are refused for 30 s; one that stays stopped for longer counts as
gone. A client library of 0.5.0 sends neither time nor list.

**Tests**: `AccessListRenewalTest`, `SenderTranscriptTest.RenewalOfAnOlderRegistrationKeepsTheNewerAccessList` and
`ClientTest.RenewsAService*`. The scripts are `tests/reproductions/gather/restart_restores_old_access_list.py` and
`tests/reproductions/clients/restart_restores_old_access_list.py`.

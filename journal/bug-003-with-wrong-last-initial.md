# K3: With a wrong `last_initial_host_id`, a host on an empty disk discards its flows

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

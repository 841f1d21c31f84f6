# K19: After a restart with witnesses down, intact flows are `unavailable` until those return or are declared removed

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

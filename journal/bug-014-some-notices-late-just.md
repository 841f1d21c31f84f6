# K14: Some notices are late just after an embedded node starts, and on saturated machines

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

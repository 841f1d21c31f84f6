# K9: A queued retransmission or a restarted lead splits a priority for over 200 ms (`coflow sim --campaign 61051692:1`, `61023458:1`, on 0.5.0)

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

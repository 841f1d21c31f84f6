# K13: A remote watch that starts near the deadline gets its notice late

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

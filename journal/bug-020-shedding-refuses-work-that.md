# K20: Shedding refuses work that would be on time, such as stored fan-ins on a shared disk

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

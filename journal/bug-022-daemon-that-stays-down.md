# K22: A daemon that stays down is reported only after the deadline, by Dask after five

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

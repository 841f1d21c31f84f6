# K10: Daemons that lack CPU split a priority for up to 540 ms

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

# K2: Several lost or restored disks can undo a release or give a second outcome

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

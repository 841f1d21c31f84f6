# K1: When a lead and all its witnesses lose their disks, a `MoveReceiver` is reverted and `Read` can be complete without the moved flows

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

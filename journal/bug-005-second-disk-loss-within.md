# K5: A second disk loss within `host_loss_timeout` of the first loses flows

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

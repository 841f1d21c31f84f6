# K56: A receiver whose disk is erased during the upgrade from 0.3.0 reads `outcome_unknown`

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

# K7: If the lead is lost before a receiver learns of the success, `Read` is `outcome_unknown`

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

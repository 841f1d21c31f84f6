# K15: A shed stored coflow is never `demoted`; a short one stays `outcome_unknown` after its lead restarts

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

# K8: A `Send` after the move of a coflow that just missed gets `invalid_argument`

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

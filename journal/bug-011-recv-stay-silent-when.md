# K11: `recv` can stay silent for 60 s when the lead dies right after `open`

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

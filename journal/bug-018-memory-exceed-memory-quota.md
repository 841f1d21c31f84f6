# K18: Memory can exceed `memory_quota_bytes`, and one user can fill a lead's or sender's tables

Status: open

**Found by** the checks of release 0.5.0.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** None yet.

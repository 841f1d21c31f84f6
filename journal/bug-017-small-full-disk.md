# K17: The log on a small full disk blocked for good

Status: open

**Found by** the project; see [full-disk.md](full-disk.md).

**Symptom** The log blocked in 2 of 8 runs.

**Cause** Unconfirmed: the old code passed the same retest as the earlier fix.

**Fix** None further has been attempted.

**Tests** None shows it.

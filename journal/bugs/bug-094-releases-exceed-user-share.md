# K94: Releases of refused coflows took a user beyond its share of a receiver

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/wire`.

**Symptom**: The records of those releases filled the table, and another user's coflow was refused.

**Cause**: A release created its record without a check of the limits.

**Fix**: Beyond the limits, the release of a coflow without a holding leaves no record if the outcome is final, since no
flow can arrive then. Otherwise it fails with `resource_exhausted`.

**Tests**: `ReceiverQuotaTest.ReleasesOfRefusedCoflows`. Scripts:
`tests/reproductions/wire/releases_exceed_user_share.py`.

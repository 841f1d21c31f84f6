# K147: The reload of a wrong key locked a host out of its directory

Status: fixed

**Found by** the independent, model-run test of operations
(`tests/reproductions/operations/wrong_key_reload_overwrites_identity.py`).

**Symptom** After the right key file was restored, the daemon refused its own directory.

**Cause** A reload replaced the recorded fingerprints.

**Fix** It adds to them.

**Cost** The host with the same id in the other cluster accepts that directory too.

**Tests** `DiskFailureTest.IdentityKeepsTheFingerprintsOfEarlierKeys`.

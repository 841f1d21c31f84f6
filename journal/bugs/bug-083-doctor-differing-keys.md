# K83: `doctor` accepted different keys under one id

Status: fixed

**Found by** the independent, model-run test of operations.

**Symptom**: After `key add` on each host, `doctor` said `ok`, and `key activate` cut the hosts off.

**Cause**: Probes compared only key ids.

**Fix**: A probe and its reply end with a one-way fingerprint of each key, and `doctor` names the ids whose secrets
differ.

**Cost**: A daemon of 0.5.0 sends no fingerprints, so `doctor` warns about it while there is more than one key.

**Tests**: `test_doctor_compares_the_secrets_of_inactive_keys`. The script is
`tests/reproductions/operations/doctor_accepts_differing_keys.py`.

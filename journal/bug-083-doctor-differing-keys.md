# K83: `doctor` accepts different keys under one id

Status: open

**Found by** the independent, model-run test of operations
(`tests/reproductions/operations/doctor_accepts_differing_keys.py`).

**Symptom** After `key add` on each host, `doctor` says `ok`, and `key activate` cuts the hosts off.

**Cause** Probes compare only key ids.

**Fix** None has been attempted.

**Tests** Only the scripts above.

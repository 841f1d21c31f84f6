# K149: The reassembly buffers of a gather have no bound

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** R4: the reassembly buffers of a gather have no bound. With memory_quota_bytes = 32 MiB, which only keeps the scenario small, one gather fetches 200 replies of 4 MiB from 40 hosts. The lead holds far more than 3 times the quota in partly received replies. The control fetches the same replies in 20 gathers of 10 shards.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/reassembly_exceeds_quota.py`, expected to fail.

# K1766: A gather that repeats a shard id chooses the first version by name

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and versions.

**Symptom** With the ids 0, 0, 0 and 1, a canary that has only shard 0 gets every gather.

**Cause** Coverage counted repeated ids, and a shortcut compared it with distinct ones.

**Fix** Coverage counts distinct ids, and the shortcut is gone.

**Tests** `VersionTest.RepeatedShardIdsCountOnce`, and `tests/reproductions/operations/repeated_shard_ids_choose_wrong_version.py`.

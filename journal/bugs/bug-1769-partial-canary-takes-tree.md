# K1769: After the loss of one shard, trees use a half-deployed canary

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and versions.

**Symptom** Half of the queries have 8 replies of `v2` instead of 15 of `v1`.

**Cause** A nested gather compared its own shards first, and its choice was forced on its siblings.

**Fix** Coverage also counts the shards that the siblings probably need.

**Tests** `VersionTest.AHalfDeployedVersionDoesNotReplaceOneThatLacksAShard`, and `tests/reproductions/operations/partial_canary_takes_tree_after_lost_shard.py`.

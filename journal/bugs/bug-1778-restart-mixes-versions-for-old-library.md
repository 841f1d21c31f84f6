# K1778: A planned restart mixes versions for a root with the library of 0.6.0

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and versions.

**Symptom** A gather that outlasts the drain is repeated, and has replies of `v1` and `v2`.

**Cause** That library cannot pass the tree's version to the repetition.

**Fix** The daemon ends such a gather with `kNodeLost` if it has delivered a reply of an aggregator, even in a tree without versions.

**Tests** `GatherVersionTest`, `ClientServerLimitTest.AGatherThatMustNotBeRepeatedEndsBeforeARestart`, and `tests/reproductions/operations/restart_mixes_versions_for_old_library.py`.

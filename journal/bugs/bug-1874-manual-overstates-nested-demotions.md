# K1874: The manual says that every nested demotion demotes the root

Status: fixed
Severity: documentation

**Found by** the independent, model-run test of the manual's use cases.

**Symptom** A nested gather with a failed shard reports `demoted`, and its root does not.

**Cause** Only a demotion for lack of capacity reaches the parent. That is intended: after a failed shard or near its own deadline, a nested gather's aggregator can still answer in time.

**Fix** The manual says so.

**Tests** None, since only the text has changed.

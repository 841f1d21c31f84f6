# K1562: A gather reports no version if its status changes before its first reply

Status: fixed
Severity: wrong answer

**Found by** the independent check of trees on real daemons, before its release. It hit 9 of 25,000 random trees.

**Symptom** The replies are of `v1`, but the final update has the version `""`. A later phase that passes it gets the registrations without a version, or `not_found`.

**Cause** The node reports the version once, with the gather's first progress. `StandbyNotifier` splits a progress into its results and its update, and dropped the first part if it had no results.
The simulator has no such notifier, so no campaign saw it.

**Fix** That part is delivered if it has a version. The two other places that split a progress, `ipc::WriteProgress` and `GatherSession`, already kept it.

**Tests** `tests/reproductions/operations/status_update_drops_version.py` and `StandbyNotifierTest.DeliversAVersionThatComesWithoutResults`.

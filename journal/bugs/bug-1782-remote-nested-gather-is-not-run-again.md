# K1782: An aggregator of `kAnyVersion` with a remote nested gather fails instead of running again

Status: fixed
Severity: other

**Found by** the independent, model-run test of shards and versions.

**Symptom** Half of the queries fail with `kConflict`.

**Cause** Only conflicts between siblings were repeated, not those within one call.

**Fix** The node runs the handler once more, with the version that its local gather has chosen.

**Tests** `VersionTest.AnAggregatorRunsAgainIfItsRemoteGatherLackedTheVersionOfItsLocalOne`, and `tests/reproductions/operations/remote_nested_gather_is_not_run_again.py`.

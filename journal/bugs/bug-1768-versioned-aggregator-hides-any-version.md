# K1768: The first versioned aggregator hides those of `kAnyVersion`

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and versions.

**Symptom** Once one partition has an aggregator of `v1`, gathers that name `v1` lose all other partitions.

**Cause** `kAnyVersion` counted only if the version had no registration at all.

**Fix** It is a replica of every version in the look-up, the coverage and the routing.

**Tests** `VersionTest.RegistrationsOfAnyVersionAreReplicasOfEachVersion`, and `tests/reproductions/operations/first_versioned_aggregator_hides_any_version.py`.

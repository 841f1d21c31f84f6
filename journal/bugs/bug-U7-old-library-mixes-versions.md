# U7: A library of 0.6.0 that nests gathers across nodes mixes versions

Status: fixed
Severity: wrong answer

**Found by** reading [the design](../tree-version.md); the manual stated it as a limit.

**Symptom** A complete query has replies of `v1` and unversioned ones.

**Cause** That library does not tell the parent's node of the gather.

**Fix** The node that runs the gather refuses it with `kConflict` if the service has versions. [Two narrow cases](../tree-version.md#what-remains) remain, in which no upgraded host knows both facts.

**Tests** `VersionTest.AnOldLibraryCannotNestAcrossNodesOnceTheServiceHasVersions`, and `tests/reproductions/operations/old_library_mixes_versions.py`.

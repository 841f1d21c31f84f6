# U7: A library of 0.6.0 that nests gathers across nodes mixes versions

Status: open, while no upgraded host knows both facts
Severity: wrong answer

**Found by** reading [the design](../tree-version.md); the manual stated it as a limit.

**Symptom** A complete query has replies of `v1` and unversioned ones.

**Cause** That library does not tell the parent's node of the gather.

**Fix** The node that runs the gather refuses it with `kConflict` if the service has versions. [Two narrow cases](../tree-version.md#what-remains) remain, in which no upgraded host knows both facts.

**Why the rest has no fix** The gather's node knows that the library is old, but not that the service has a version. The root knows the version, but not that the gather took place.
The parent's node gets the same registration and the same answer as from a leaf with a library of 0.7.0, which must work in a versioned tree. The gather names only a call id, and so no host to tell.
Refusing every such gather would break programs of 0.6.0 that use no versions at all.

**Tests** `VersionTest.KnownBugAnOldLibraryNestsAcrossNodesBesideAnUnknownVersion`, which is expected to fail, `VersionTest.AnOldLibraryCannotNestAcrossNodesOnceTheServiceHasVersions`, and `tests/reproductions/operations/old_library_mixes_versions.py`.

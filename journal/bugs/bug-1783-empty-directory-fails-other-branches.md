# K1783: An aggregator whose directory lacks a service fails the other branches of its trees

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and versions.

**Symptom** After the restart of a seed, a healthy partition gets "no host serves version".

**Cause** A gather that reached no registration bound its service as unversioned, and the root forced that on the siblings.

**Fix** A gather without a replica binds nothing until a reply arrives.

**Tests** `VersionTest.AGatherThatReachesNoRegistrationBindsNothing`, and `tests/reproductions/operations/empty_directory_fails_other_branches.py`.

# K1960: Each later phase of a gather by host to aggregators of `kAnyVersion` fails

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for shards and versions.

**Symptom.** A root lists the hosts of aggregators of `kAnyVersion`, and passes the reported `v1` to its second phase. That gets `kNotFound`, "a service of the tree has gained or lost version", although no
registration has changed (V5). 20 of 20 later phases fail, all but the first through K1965, because each query reports a new alias. 0.7.0 does not have it.

**Cause.** `ChooseVersion` binds the service of a gather by host at its start: as unversioned in the first phase, and as versioned in the second, although the same registrations of `kAnyVersion` answer both.
`VersionHistory::AddReport` takes that for a contradiction, and marks the name as outdated.

**Fix.** Two uses of the root's own tier never contradict each other, since a root that names a version asks for it in any case. So a later phase can use aggregators of `v1` after unversioned ones, as with 0.7.0.

**Tests.** `VersionDeploymentTest.ALaterPhaseByHost*`. Script: `operations/later_phase_by_host_fails_on_any_version`.

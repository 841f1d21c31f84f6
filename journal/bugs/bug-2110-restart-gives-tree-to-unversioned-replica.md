# K2110: During a planned restart, a tree that names a version gets unversioned replies

Status: fixed
Severity: wrong answer (regression)

**Found by** the independent, model-run test of the clients, versions and connectors.

**Symptom.** The aggregators have `v1`. The nested service has `v1` too, beside its earlier process without a version, whose weight is 0. While the daemon of the `v1` host is stopped, every query
that names `v1` through a new client completes as `v1` with the unversioned reply: 33 of 33 in 1 s. So do queries that name no version, also after the restart until the process has renewed. 0.7.0 fails those of the first second.

**Promise.** A version of weight 0 gets only the gathers that name it, a version keeps its weight while it awaits a renewal, and a stopped host's versions count until it has left the directory.

**Cause.** `HasVersions` in `version_chooser.cc` ignores the awaited registrations, and the versions of suspected hosts beside running unversioned ones, whatever their weight. A listed host is suspected as soon as it stops.
`FindRequiredVersion` then takes the service for one without versions, and never reaches the fix of K2064.

**Fix.** Unversioned registrations of weight 0 make a service unversioned only if no silent or restarted host may serve a version with a weight; see [K2111](bug-2111-restarted-lead-chooses-version-of-weight-zero.md).

**Tests.** `VersionTest.UnversionedRegistrationsOfWeightZeroDoNotReplaceASilentVersion`. Script: `operations/restart_gives_tree_to_unversioned_replica`.

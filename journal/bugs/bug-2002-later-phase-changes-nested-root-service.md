# K2002: A later phase uses a nested service with a version, after the first used it without one

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the second fixes for versions.

**Symptom.** Aggregators of `kAnyVersion` have the same service name as their leaves, and the root lists their hosts. The first phase reports `v1`, with unversioned leaves. The leaves gain `v1`, and the later phase
through the same client completes with it. `docs/shards.md` promises that it "uses each nested service in the same way, or gets `kNotFound`" (V5, V7). 0.7.0 has it too, for any service name.

**Cause.** The fix of K1960. `GetPhaseBindings` erases the binding of the root's service, which is also that of the nested gathers of that service. `VersionTreeJob::StartQuery` leaves out the same uses,
in every tier, so the `shards` campaign cannot find it.

**Fix.** The client remembers that binding as one of the root's tier, which contradicts only nested uses. The node reports whether a nested gather has used the root's service with a version; see
[the design](../tree-version.md#later-phases). With a daemon of 0.7.0 the bug remains. Cost: a client that uses one service unversioned as a root and with a version in nested gathers reports aliases.

**Tests.** `VersionDeploymentTest.ALaterPhaseKeepsTheNestedUseOfTheRootsService`, and the `shards` campaign, which now exempts only the root's tier and fails in 139 of 200 seeds without the fix.
Script: `operations/later_phase_changes_nested_root_service`.

# K888: After a lead and its witnesses all lose a success, a `Read` there can report a release that no job made

Status: fixed
Severity: wrong answer

**Found by** seed 74060013 of the simulator's `many-disks` campaign.

**Symptom.** S8, beyond the fault model. `GetStatus` fails with `outcome_unknown`, and `Read` with `not_found`.

**Cause.** The restored holding was never sealed, so it expires. `Read` consulted `has_expired_unsealed` (K820) only if a success was known.

**Fix.** Such a holding counts as no record unless the coflow is known to have failed, so `Read` fails with `outcome_unknown`.

**Cost.** None. `PromiseTest.OldDiskKeepsOnlyUnreleasedCoflows` expected `not_found` in the same state, two hours after a real release. No
record of that release is left, so it now expects `outcome_unknown`, as the guarantees say.

**Tests.** `LostCommitTest.LostSuccessIsNotReportedAsARelease`, which failed without the fix, and
`status/lost_success_is_reported_as_released`.

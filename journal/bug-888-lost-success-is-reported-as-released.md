# K888: After a lead and its witnesses all lose a success, a `Read` there can report a release that no job made

Status: open
Severity: wrong answer

**Found by** seed 74060013 of the simulator's `many-disks` campaign.

**Symptom.** S8, beyond the fault model. `GetStatus` fails with `outcome_unknown`, and `Read` with `not_found`.

**Cause.** Not confirmed. It is probably the expiry of an unsealed holding, as in K820, but without a known success.

**Tests.** `status/lost_success_is_reported_as_released`, expected to fail.

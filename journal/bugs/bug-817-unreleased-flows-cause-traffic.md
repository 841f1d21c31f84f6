# K817: An unreleased coflow causes traffic: its receiver checks each second copy every 5 minutes

Status: open
Severity: other

**Found by** a comparison of the manual with the promises of 0.5.0.

**Symptom.** R3 says that it causes none. The check sends at most 160 offers a second.

**Cause.** The fix of K40.

**Why it is not fixed.** Without the check, the second copy depends on every loss being reported, and such a report can be dropped.

**Tests.** `store/unreleased_flows_cause_traffic` is expected to fail.

# K2111: A lead that restarts beside the weighted version's host chooses a version of weight 0

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the clients, versions and connectors.

**Symptom.** The daemon of the `v1` host is stopped for 2 s, and the lead restarts meanwhile. Until that host returns, `v2` of weight 0 answers the lead's gathers: about 180 at 100 a second. Without the lead's restart it answers none.
If all daemons restart together, or the only one does, `v2` answers a few gathers in each restart, although no process is late. 0.7.0 has both.

**Promise.** A version of weight 0 gets only the gathers that name it, and a stopped host's versions count until it has left the directory.

**Cause.** A loading host files a suspected host's record as lost at once (`AddLostRecord`), and the fix of K2064 in `VersionDraw::Draw` considers only awaited registrations.
After a common restart, `HeldGathers::IsResolvable` releases a gather as soon as any version covers it, even one of weight 0.

**Fix.** Choosing a version of weight 0 says that no other exists, so it needs [the evidence for `not_found`](../directory-absent-and-unknown.md#one-rule). A silent host whose last record lacks the service does not count.
Cost: while the only host with a weight is down, the shards are `unavailable` until the operator raises another version's weight. They used to fall to weight 0 after about 10 s.

**Tests.** `AbsenceTest.LeadThatRestartsDoesNotChooseAVersionOfWeightZero`. Script: `operations/restarted_lead_chooses_version_of_weight_zero`, also with `--all-hosts`.

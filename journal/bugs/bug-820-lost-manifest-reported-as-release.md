# K820: After a lost manifest, a `Read` reports a release that no job made

Status: fixed
Severity: wrong answer

**Found by** seed 71000332 of the `many-disks` campaign.

**Symptom.** A receiver and its witnesses lose the manifest of a complete coflow. A `Read` fails with `outcome_unknown`, but after
`missed_retention` with `not_found`, which says that the flows were released.

**Cause.** The restored holding was never sealed, so it expires. Its record was then the same as that of a release.

**Fix.** The record has `has_expired_unsealed`, and does not count as a release. A `Release` clears the flag.

**Cost.** A trailing field in such a fact.

**Tests.** `LostCommitTest.LostManifestIsNotReportedAsARelease`, which failed without the fix.

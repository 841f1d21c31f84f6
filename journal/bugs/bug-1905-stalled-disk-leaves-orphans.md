# K1905: A disk that stalls and recovers leaves orphans on other hosts

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Promise** A receiver with the same directory id, no `recover` and an intact log is continuous, so its holders erase obsolete copies (`docs/state-machines.md#erasure-needs-evidence`).

**Symptom** A receiver's file system is frozen for 22 s, during which its coflows miss. It then works again, without a restart and with all its data. 25 s later, two or three other hosts have orphans of those coflows.
Orphans count in the quotas for `orphan_retention`, and a drain waits until somebody prunes them. A mixed load with only such freezes left orphans on five of six hosts.

**Cause** The Pong with which a host announces its failed disk had no `continuity_id`. Its recipient stores the 0, so
`ReceiverContinuity::UpdateEntry` takes the receiver for another directory and starts a new generation. The copies of the earlier one become orphans once the receiver calls them obsolete.

**Fix** That Pong has the `continuity_id` too. A receiver of 0.7.0 still causes the orphans.

**Tests** `FailedDiskTest.NoticeOfTheFailureKeepsTheContinuityId`, `fleet/stalled_disk_leaves_orphans`.

# K721: The upgrade after a rollback ignores a release that 0.3.0 confirmed in between

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the store.

**Symptom.** S9, B3. A coflow is converted. All hosts but its sender, which is down, return to 0.3.0 and their backups,
as in K301. The job releases the coflow. After the next upgrade, with `--confirm-rollback`, `Read` delivers the flow
again.

**Cause.** `Migration::WriteFacts` skips every key that the conversion record contains, even if the log now has its
tombstone or released flows. The old fact says that it is retained, and the sender returns its copy.

**Tests.** `store/upgrade_ignores_release_after_rollback`.

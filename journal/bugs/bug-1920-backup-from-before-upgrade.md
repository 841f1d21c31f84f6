# K1920: Backups from before the upgrade from 0.6.0 undo a release, without any warning

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** An operator copies each data directory during the upgrade from 0.6.0, while its daemon is stopped. After the last upgrade, a job reads and releases a flow. Later, the stopped cluster is restored
from those copies, and starts with 0.7.0. Every host is ready at once, none logs `directory_replaced`, and `Read` delivers the released flow again. With backups from after the upgrade, the same steps
give `unavailable`, and a quarantine after `coflow recover`. It happens on one, two, four and eight hosts.

It also happens if six of eight hosts are restored and start first. The other two have the receiver's later witness set, but the receiver still delivers the flow 5 s after their start.
If three of four are restored, it delivers the flow until the fourth starts.

This breaks S9, B3 and O15. No host runs 0.6.0 at the restore, and the case is not among the excepted rollbacks. The operator cannot declare it either, because such a backup has no `directory_id` to delete.
The restore of a single host gives no wrong answer, but does not log `directory_replaced`.

**Cause.** `DirectoryIdWriter::Start` (`src/store/directory_id.cc`) gives every log of format 5 or earlier the origin `kUpgraded`, whether it is the original or a copy. The restored witness sets name no directories, so
`IsNamedVoter` (`src/core/replication/witness_set.cc`) accepts each restored voter, and the hosts repeat the upgrade among themselves.

**Tests.** Script: `operations/backup_from_before_upgrade_undoes_release`, also with `--partial`, expected to fail. Each was broken in 3 of 3 runs, and its control held in 3 of 3.

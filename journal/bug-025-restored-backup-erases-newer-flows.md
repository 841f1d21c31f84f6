# K25: A backup whose witnesses were all replaced since is taken as up to date

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O15, S3, S9, S10: a backup whose witnesses were all replaced since is taken as up to date. Host 0 is backed up while it is stopped. The other hosts are then replaced by the documented procedure: add, drain with exit status 0, stop, remove and reload. An earlier flow is released, new flows are acknowledged, and host 0 is restored from the backup. Every cluster file is correct. The other hosts are paused for the first 4 s after the restore. With two hosts and --no-pause there is no other fault, and the result depends on a race between host 0's first sync and the other host's first response. With --control, no host is replaced.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/restored_backup_erases_newer_flows.py`, `tests/reproductions/operations/outdated_cluster_file_erases_flows.py`, `tests/reproductions/status/old_disk_with_replaced_witnesses.py`, `tests/reproductions/status/old_disk_with_old_cluster_file.py`, `tests/reproductions/status/omitted_witnesses_undo_release.py`, expected to fail.

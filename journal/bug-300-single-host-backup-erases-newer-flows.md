# K300: A backup from a cluster of one host, restored after hosts were added, erases all newer flows

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** A backup from a cluster of one host, restored after hosts were added, erases all newer flows. Host 0 runs alone and is backed up while stopped. Hosts are added by a reload; none is removed. An earlier flow is released and new ones are acknowledged. All daemons are killed, as by a power loss, and host 0 is restored and starts 3 s before the others. O15, S3 and S9 promise that it catches up. With --no-outage, the other hosts keep running (use --host-count 2). With --control, the backup is taken after the hosts were added.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/single_host_backup_erases_newer_flows.py`, expected to fail.

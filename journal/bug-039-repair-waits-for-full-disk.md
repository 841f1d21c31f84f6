# K39: A rebuild must finish although one of the candidate holders has a full disk

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/store`.

**Symptom.** S4, S3, O4: a rebuild must finish although one of the candidate holders has a full disk. Host 1 holds the second copies of 40 flows, and is lost for good. Another process has filled the disk of host 5; hosts 2, 3 and 4 have space. The script waits for 90 s, three times host_loss_timeout, and then replaces the receiver's disk and restarts host 5. --control leaves space on the disk of host 5.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/store/repair_waits_for_full_disk.py`, `tests/reproductions/retention/repair_to_full_disk.py`, expected to fail.

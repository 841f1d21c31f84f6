# K73: A bulk coflow resumes after a reboot of its lead unless all witnesses rebooted too

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** S13, S14: a bulk coflow resumes after a reboot of its lead unless all witnesses rebooted too. Three hosts are added while a coflow with a 1 h timeout runs on the host with the highest id, so they become its witnesses. Only the lead then reboots: it gets another kernel boot id and monotonic clock. With --control, no host is added.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/lead_reboot_after_cluster_growth.py`, expected to fail.

# K138: After one job's Send from a mount that then stalls, its daemon cannot restart

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** A15, O10, O11: after one job's Send from a mount that then stalls, its daemon cannot restart. The daemon holds the job's descriptor, and closing it waits for the FUSE server. Host 1 gets SIGKILL, and a new daemon must start. Host 2 gets SIGTERM, and must exit within 40 s. The control does not stall the mount.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/clients/stalled_source_blocks_daemon_restart.py`, expected to fail.

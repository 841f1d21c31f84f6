# K176: A file above 64 KiB on the job's own FUSE mount cannot be sent: permission_denied

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** A15, A5, L4: a file above 64 KiB on the job's own FUSE mount cannot be sent: permission_denied. The daemon runs as its own user, as in the systemd unit, and the mount has the default options, so no allow_other. The control runs the daemon as the mount's owner.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/clients/send_from_private_fuse_mount_fails.py`, expected to fail.

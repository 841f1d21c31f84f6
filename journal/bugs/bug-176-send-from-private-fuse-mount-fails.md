# K176: a file on the job's own FUSE mount could not be sent

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: `Send` of a file above 64 KiB failed with `permission_denied` if the daemon ran as another user.

**Cause**: Without `allow_other`, FUSE refuses `statx` to other users, although they can read from a descriptor that
they are passed.

**Fix**: The daemon then asks only for the device, and leaves a short or irregular file to fail at a read.

**Cost**: Ranges of such a file take one of the daemon's descriptors each.

**Tests**: `test_file_on_a_mount_that_the_daemon_cannot_access_is_sent`, which needs root. The script is
`tests/reproductions/clients/send_from_private_fuse_mount_fails.py`.

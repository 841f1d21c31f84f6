# K138: After one job's Send from a mount that then stalls, its daemon cannot restart

Status: partly fixed

Remaining: A stalled FUSE source still blocks a restart of the daemon if its client is of 0.5.0 or cannot create a temporary file of at least 256 MiB for it, on disk or in memory

**Found by** the independent, model-run test of the clients.

**Symptom.** A job sends a file on FUSE, and the mount stalls. After `SIGKILL` no new daemon can start, and after
`SIGTERM` the old one does not exit (A15, O10, O11).

**Cause.** The kernel closes a process's descriptors before it frees its locks and sockets, and the close of a FUSE
file waits for the server's response to a flush. So a daemon can hang once it has received such a descriptor, whatever
it does with it. That rules out a mapping, and a helper process to which the daemon passes the file.

**Fix.** The client copies a source on FUSE to an unlinked temporary file while it computes the checksum, and passes
that file. Without space in the temporary directory, up to 512 MiB of such copies are in memory.

**What remains.** A temporary file has at least 256 MiB. So even a small source needs an `RLIMIT_FSIZE` of that size, and 768 MiB free on the disk or in memory.
A source that cannot be copied is passed as it is, because refusing it would break jobs that work with 0.5.0.

**Cost.** Such a source is written to `$TMPDIR` or `/var/tmp` once more.

**Tests.** `test_daemon_restarts_while_the_mount_of_a_source_is_stalled`; its case without a temporary directory fails without the copy in memory.
`tests/reproductions/clients/stalled_source_without_temporary_space.py` shows what remains, and is expected to fail.
Scripts: `clients/stalled_source_blocks_daemon_restart` and `clients/stalled_source_without_temporary_directory`.

# K138: After one job's Send from a mount that then stalls, its daemon cannot restart

Status: partly fixed

Remaining: A stalled FUSE source still blocks a restart of the daemon if its client is of 0.5.0 or has no room for a copy of it, on disk or in memory

**Found by** the independent, model-run test of the clients.

**Symptom.** A job sends a file on FUSE, and the mount stalls. After `SIGKILL` no new daemon can start, and after
`SIGTERM` the old one does not exit (A15, O10, O11).

**Cause.** The kernel closes a process's descriptors before it frees its locks and sockets, and the close of a FUSE
file waits for the server's response to a flush. So a daemon can hang once it has received such a descriptor, whatever
it does with it. That rules out a mapping, and a helper process to which the daemon passes the file.

**Fix.** The client copies a source on FUSE to an unlinked temporary file while it computes the checksum, and passes
that file. Without space in the temporary directory, up to 512 MiB of such copies are in memory.

A temporary file had at least 256 MiB, so even a small source needed 768 MiB free. It now shrinks to what the space and `RLIMIT_FSIZE` allow.

**What remains.** A source that has no room for a copy is passed as it is, because refusing it would break jobs that work, such as a large shuffle from a FUSE mount.
By the cause above, only a protocol in which the client reads for the daemon could avoid both. The flow would then end with its job, which the API promises that it does not.

**Cost.** Such a source is written to `$TMPDIR` or `/var/tmp` once more.

**Tests.** `test_daemon_restarts_while_the_mount_of_a_source_is_stalled`; its case without a temporary directory fails without the copy in memory, and that with a limit on the file size without the smaller files.
`tests/reproductions/clients/stalled_source_larger_than_any_copy.py` shows what remains, and is expected to fail.
Scripts: `clients/stalled_source_blocks_daemon_restart`, `clients/stalled_source_without_temporary_space` and `clients/stalled_source_without_temporary_directory`.

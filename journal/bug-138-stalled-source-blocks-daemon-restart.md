# K138: After one job's Send from a mount that then stalls, its daemon cannot restart

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** A15, O10, O11: after one job's Send from a mount that then stalls, its daemon cannot restart. The daemon holds the job's descriptor, and closing it waits for the FUSE server. Host 1 gets SIGKILL, and a new daemon must start. Host 2 gets SIGTERM, and must exit within 40 s. The control does not stall the mount.

**Cause.** The kernel closes a process's descriptors before it frees any of its locks and sockets, and the close of a FUSE
file waits for the server's response to a flush.

**Fix.** None has landed. These were considered, and not built:

| Option | Problem |
|---|---|
| Map the file and close the descriptor | A page fault on a stalled mount can hold the lock that every `mmap` of the process needs, which would stall the event loop |
| Threads with descriptor tables of their own | A new daemon could start, but the old process still could not end |
| A helper process that holds such files and reads them | It would work, and is a new component with a protocol of its own |

**Tests.** `tests/reproductions/clients/stalled_source_blocks_daemon_restart.py`, expected to fail.

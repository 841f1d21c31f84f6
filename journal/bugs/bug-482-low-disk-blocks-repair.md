# K482: With little free space, a damaged flow is never rebuilt and cannot be read, although its copy fits

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S5, B4. It is a regression from 0.5.0. A receiver stores 240 MiB of complete flows, and has 10 MiB free. One blob of 3 MiB
is damaged. Every `Read` of it fails after 10 s with `unavailable`: "host 2, which may have a copy, has not returned it". Host 2 is healthy and
has an intact copy. `unrepaired_flows` stays 1, so the flow has one copy until space is freed, and the error does not name the space.
The senders also mirror all 80 copies. 0.5.0 repairs the flow at once. Flows fill a disk to exactly this level, up to 256 MiB free.

**Cause.** The headroom of `SpaceMonitor` also applies to a host's own missing flows: `CopyReceiver::HandleOffer` refuses them on
`GetFlowWriteError`, and `SinkPool` and `BlobStore` pause them. But a blob is rewritten in place, so its repair needs no further space.

**Fix.** A repair may use the headroom if no other host can take it: a receiver's own flow, or a copy that the other
candidates have refused.

**Cost.** Such repairs can fill the disk, and small flows of running coflows are not paused meanwhile.

**Tests.** `LowSpaceTest`, `history/low_disk_blocks_repair`.

# K952: A `Read` from a stalled disk made all gathers of its client miss

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** While one `Read` of 50 KB waited for the disk, the same client's gathers to another host missed, although the manual says that the
gathers of such a host continue.

**Cause.** The thread that read the flows also wrote to the client's socket, so every other reply waited for it.

**Fix.** That thread only encodes the frames, and the event loop writes them.

**Cost.** The event loop copies flows of up to 1 MiB to the socket, one batch of about 256 KiB for each client in an iteration. On a busy machine, the median
`Read` of 2,000 flows of 100 KB took 131 and 133 ms in two runs, against 110 and 120 ms.

**Tests.** `ClientTest.RepliesDoNotWaitForAReadFromAStalledDisk` fails without the fix. Script: `store/stalled_read_blocks_gathers`.

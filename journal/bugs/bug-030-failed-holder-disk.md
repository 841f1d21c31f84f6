# K30: Copies on a failed disk were never rebuilt

Status: fixed

**Found by** the independent, model-run test of the store
(`tests/reproductions/store/failed_disk_is_never_repaired.py`,
`tests/reproductions/store/deleted_segment_is_not_repaired.py`,
`tests/reproductions/retention/failed_holder_disk.py`).

**Symptom** A holder's file system failed, or its segments were deleted, and its daemon kept running. Every
gauge stayed 0, and the loss of the receiver's disk 90 s later lost acknowledged flows.

**Cause** Only silence replaced a host, and the daemon answered heartbeats. An idle store never touched its
disk. A read from a deleted segment gave `not_found`, which the scrubber ignored.

**Fix** The store checks its disk once a second, and reports a failure after two consecutive errors or a stall
of 10 s. The node then flags its Pongs, and its peers stop counting it as heard, so every repair that silence
starts applies. A Pong without the flag is a return after a partition. Exiting was rejected, because it would
end gathers and the job of an embedded node. A missing segment is `data_loss`.

**Cost** One flag in the Pong, and a direct read of 4 KiB each second on a host with traffic. Peers that run
0.5.0 ignore the flag. A replaced or remounted disk needs a restart.

**Tests** `FailedDiskTest`, `DiskFailureTest` and `test_damaged_directory_is_reported_without_a_write`.

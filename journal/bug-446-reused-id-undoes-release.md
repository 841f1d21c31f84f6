# K446: After its voters' disks were replaced, a reused host id delivers a released flow when another host's backup is restored

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of operations.

**Symptom.** S9, O15. These are the steps of K441, but the backup has the manifest and the second copy of a flow that was released
afterwards. After the restore, the new host with the removed one's id returns that flow from a plain `Read`. Each step
started with all gauges at 0.

**Cause.** Only the removed host's voters know that its history has ended, and that record ends with their disks. The fix of K441 then merges the
backup's replica as another history, and the new host recovers the flow from the restored copy. This comes from reading `docs/state-machines.md#histories`.

**Not fixed.** The same disks and messages arise if host 2 lost its disk while the others ran on empty directories, and the flow must then be
delivered. A lasting mark of each removal on every host would tell the two apart, but would make a later history of the new host look
obsolete too, and lose its flows. Before the merge these steps lost flows (K441), so it stays. The manual says never to reuse an id.

**Tests.** `operations/reused_host_id_undoes_release`.

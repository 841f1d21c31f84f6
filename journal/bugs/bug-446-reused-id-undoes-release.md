# K446: After its voters' disks were replaced, a reused host id delivers a released flow when another host's backup is restored

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of operations.

**Symptom.** S9, O15. These are the steps of K441, but the backup has the manifest and the second copy of a flow that was released
afterwards. After the restore, the new host with the removed one's id returns that flow from a plain `Read`. Each step
started with all gauges at 0.

**Cause.** No deputy ran for an owner outside the cluster file, so its watermark ended with its voters' disks. The backup's replica
was then the newest. For the same reason, a new host with that id never caught up if two of the old witnesses had since been drained and removed
without a declaration.

**Fix.** A removed owner is treated as a lost one: a deputy refills and replaces its witnesses, and the gauges and drains wait for that. After
`copy_retention` a declared owner's facts are erased under its watermark. A reused id is then a host with an empty disk, and needs no rule of its own.

**What failed.** Two designs were rejected. Refusing a removed id needs a record of the removal, which ends with the same disks. Discarding a
history that no host showed at the first search would lose every flow of a cluster that once started on unmounted directories.

**Cost.** Each unused id that has had facts keeps its seven heartbeats every 3 s. A host that returns with its disk `copy_retention` after
it was wrongly declared keeps its flows only if it had stored its last watermark, which takes 6 s without a change. With an empty disk it gets none
back. Since the fix of K700, both need that declaration on every voter.

**Tests.** `ReusedIdTest`, `QuorumTest.EveryHostCanWitnessARemovedHostWithTheHighestId`, `operations/reused_host_id_undoes_release`.
`QuorumTest.WitnessesKeepTheManifestsOfAnOmittedReceiver` now lets a witness drain once another has replaced it.

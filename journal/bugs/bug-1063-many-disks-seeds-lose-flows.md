# K1063: A restored disk erases flows after an undeclared rollback of another

Status: fixed
Severity: lost data

**Found by** the `many-disks` campaign at commit 21b29b59, in 2 of 1,250 seeds, and again in 4 of 5,000 from seed 500000. The reports had two causes in the daemon and three in the checker.

| Seeds | Cause | Fix |
|---|---|---|
| 400204, 503928 | A restored receiver had a sealed manifest that its witnesses lacked, and took that for a release. But two of them had been rolled back to before the coflow | Its flows are orphans, unless a merged replica has a later watermark of the manifest's own epoch |
| 502973 | A holder's backup had the copy, but not the position of its success. So the holder did not notice the receiver's rollback | A restored holder trusts only the incarnation that its backup names |
| 400945, 501797 | The checker's. A `recover` lost the release of one flow, which no disk had any more. A `Read` of all flows rightly gave `outcome_unknown`, and each unreleased flow was readable | Such a flow explains that error, and no other |
| 304093 at commit 3102ee38 | The checker's. It judged a read by a snapshot from 10 ms earlier, before the daemon had discarded a superseded table. With a snapshot for each read, the seed passes on that commit | Each read has its own snapshot |
| 504241 | Undeclared rollbacks of witnesses undid a success, and the coflow missed. The flows of a miss expire | None is possible; see [the limit of the evidence](../erasure-evidence.md#the-limit-of-the-evidence) |

**Cost.** A restored receiver that has restarted since its backup now has orphans of the flows that were released since. So has a restored holder whose receiver has restarted.

**Another report.** In seed 401085 of `durability`, single disk faults needed an operator. A host with a failed disk finished its drain although it was still a witness of an owner without facts, whose set then lost a second
witness. That exception dated from before such owners had heartbeats and deputies, and is deleted.

**Tests.** `OrphanTest.RestoredReceiverKeepsFlowsWhoseManifestItsWitnessesNeverErased`, `OrphanTest.RestoredHolderKeepsTheCopyOfAReceiverThatWasRolledBack`,
`QuorumTest.HostWithAFailedDiskDrainsOnlyOnceEverySetHasReplacedIt`, `DiskHistoryTest`. Script: `status/many_disks_seeds_lose_flows`.

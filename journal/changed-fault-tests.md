# Review of the changed fault tests

A changed fault test must be as strict as before. This model-run review read every change to an existing test, script and checker rule between 0.6.0 (838f1ca7)
and 8f57c49a. The reviewer wrote none of them. It judged by reading, and ran only the tests that it changed, the simulator's suites and a few scripts.
The reviewer's own changes, below, have had no second review.

## Weakened, and restored

| Test | What was lost | Now |
|---|---|---|
| `QuorumTest::ExpectQuarantine` | It counted the flows | It verifies their bytes |
| `HistoryTest` | A gauge stood for the later history's flow | It verifies the orphan's bytes |
| `HistoryTest.{MergeSurvivesAFaultAtAnyTime, HolderThatIsHeardFirstKeepsItsCopy}` | Deleted with the merge, although their faults apply to `recover` | Ported |
| `LostCommitTest.DiskOfAnEarlierHistoryUndoesNoRelease` (K763) | It accepted `not_found` for an unreleased flow, and checked no bytes | Exact errors, and the orphan's bytes |
| `LostCommitTest.BackupWithItsOldClusterFileForksNoWitnessSet` (K764) | The owner's restart | Restored |
| `DrainedWitnessTest.UndrainRestoresTheQuorum` | The undrain was moved before the fault | The old order is a test again, with its error and remedy |
| `ConversionTest.{OlderBackupAndStaleCopies..., BackupFromBeforeTheSuccess...}` | That the storage is freed | Checked after `orphans prune` |
| `ConversionTest.CoflowThatIsNewerThanABackupStaysReadable` | Deleted, although it has no rollback | The refusal, an empty disk, and then the bytes |
| `ConversionTest.OwnDirectoryReplacesTheFlowsOfAnotherHost` | The same. **No release could read the refused directory's flows** | They are orphans. The test and `store/upgrade_refusal_strands_flows` verify their bytes |
| `operations/replacement_loses_accepted_manifest` | Nine hosts instead of six | Six are `replacement_leaves_lead_without_quorum` |
| The simulator's `DiskHistory` | After a recovery it excused `data_loss` even with the bytes and the manifest on a disk | A violation. 300 seeds each of `many-disks` and `durability` have none |

## Accepted

| Verdict | Tests |
|---|---|
| As strict, or stricter | The scripts of K790, K811, K911, K985, K986 and K990, and the seed scripts. Those that only set `allow_single_copy` or `orphan_retention`, or share their steps. `lost_announcement_after_failover` repeats only its setup. The store, CLI and transcript tests. The checkers' treatment of a failed `Release` |
| Rightly an error, with the remedy and the bytes checked | The scripts of K1, K2, K4, K19, K763, K764, K777, K903, K920, K946 and K988. The other ported tests of `tests/promises`, `RetentionTest` and `ReleasedDataDirectoryTest` |
| Deleted with what they test | Six scripts and 11 `ConversionTest`s of the rollback; five scripts, six `AccessListRenewalTest`s and `ProcessSnapshotTest` of old libraries; two tests and three scripts' start from 0.5.0 beside this release; the other tests of merging and provisional histories; `BurstLimitTest` |

These are weaker, because the product now promises less or costs more:

| Test | Change |
|---|---|
| `operations/drained_cluster_depends_on_one_host`, `OnlyFinishedDrainsShrinkTheWitnessSets`, `AllHostsButTwoCanDrain...` | After a drain of every host, one absent host makes the others need `recover`. The last two cannot drain |
| `FlowsOutliveSixWitnessesThatAreLostInTurn`, `IdleHostCompletesCoflowsAfterAllItsVotersHaveDied` | An empty disk waits until the dead hosts leave the cluster file |
| `LeadWithTwoReplacedWitnessesDoesNotMissARunningCoflow` | The coflow ends in `outcome_unknown`, and no longer completes |
| `ReleaseFreesEverythingAndLeavesOnlyWitnessHeartbeats` | Eight idle hosts may send 1,152 datagrams in 70 s instead of 338, because each has heartbeats |
| `FailoverTest.FailoversOfNestedTiersAddUp`, which is newer than 0.6.0 | Its limit of 5 leaf calls now holds only from the second gather on, and the first makes 7. That came with the fix that lets valid queries fail over |
| `SharedLinkTest` | It needs two responders. `OldLossesDoNotIncreaseTheSlowdown` cannot fail by a lost probe, since those no longer count |

## The checkers' exemptions

The simulator exempts wrong answers only for an undeclared rollback with a second disk fault, and never wrong or erased bytes. Its reading is wide:
the second fault may be any other in the run, and a copy in place that keeps `directory_id` counts as a rollback. That applies to a fifth of the `many-disks` seeds.
Two further rules excuse an error:

- `durability` accepts `data_loss` while a cluster file wrongly declares a member removed. That fault is new, and the audit after it must read the bytes.
- A copy may be erased if faults have destroyed every acknowledged one, and a repeated `Send` that then failed has written it (`many-disks` 75120192).
  Nothing was promised for that copy, and its job has the source and an error. Rule 5 allows it, and the seed passes by this rule, not by a fix.

The checker of real daemons excuses failed reads after several lost disks or a `recover`. Both faults are new, and its final reads still need the bytes.
Its load now declares each removed host, so it no longer covers a host that is only omitted for good.
It also empties a directory whose live backup the daemon refuses, accepts exit status 1 from a daemon that stops on a full disk, and tries a final `Release` three times after `outcome_unknown`.
The first two belong to new faults. The third is looser, but the storage must still be freed.

## Erasure in the exempt case

The design promised that the bytes survive even an undeclared rollback with a second disk fault. [As built](erasure-evidence.md), a holder erases them if it never learned of the success, or crashed within 10 s of it.
That needs a third fault. The first condition looks exactly like a crash during a coflow, so closing it would leave orphans after ordinary restarts. The second would cost a sync before each acknowledgement.
The review accepts both. The fault model omitted the crash, and now says that the flow can be lost.

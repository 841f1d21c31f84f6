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

These are weaker, because the product now promises less or costs more. No change of the test can restore them: the first needs a set of one directory, and the second an idle owner that replaces no voter.

| Test | Change |
|---|---|
| `operations/drained_cluster_depends_on_one_host`, `OnlyFinishedDrainsShrinkTheWitnessSets`, `AllHostsButTwoCanDrain...` | After a drain of every host, one absent host makes the others need `recover`. The last two cannot drain |
| `ReleaseFreesEverythingAndLeavesOnlyWitnessHeartbeats` | Eight idle hosts may send 1,152 datagrams in 70 s instead of 338, because each has heartbeats |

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

## The second review

This model-run review read the changes from fec9d4ca to 89e1ce77. Its author wrote the [read barrier](read-lease.md), whose test changes nobody else has reviewed.

| Test or rule | Verdict |
|---|---|
| `FlowsOutliveSixWitnessesThatAreLostInTurn`, `IdleHostCompletesCoflowsAfterAllItsVotersHaveDied`, `LeadWithTwoReplacedWitnessesDoesNotMissARunningCoflow` | As strict as in 0.6.0 again, through the [registrars](registrars.md) |
| `NestedFailoverTest`, formerly `FailoversOfNestedTiersAddUp` | The limit of 5 leaf calls holds for the first gather again, and for up to four tiers |
| `SharedLinkTest` | `LostProbesDoNotSlowThePort` now asserts what the older test could not fail by |
| `superseded_history_undoes_release`, `ReusedIdTest`, `CampaignVariantTest`, the simulator's snapshot for each read, and its rule for a wrong `removed_host_ids` | Stricter |
| `HolderThatIsHeardFirstKeepsItsCopy`, `CliRemedyTest::StoreFlow` | Restored: filters of 5, 30 and 60 s, and a wait for every fact on every witness |
| `UndrainAfterTheLossOfTheOtherWitnessNeedsRecovery` | It sent from a host that it had killed, so it could not fail. It now checks the error and the remedy |
| `PowerLossDuringTheRecoveryUndoesNoRelease` | Its power losses came 2 s before `recover` changed anything. They now fall into the recovery |
| `FirstCopiesOfLocalFlowsDoNotDelayARepair`, `AnotherHostTakesTheCopyIfADiskFillsDuringTheTransfer` | **Weaker than 0.6.0.** A disk loss soon after another host's needs `recover`. They check that error and its remedy |
| `UnreadableFactIsFetchedAgain`, `FlowIsNotLostWhileItsHolderRunsWithoutItsDataDirectory` | **Weaker.** They have 6 hosts instead of 5, and 8 instead of 6, for the same reason. No test has the old sizes |
| `BulkCoflowWithoutWitnessesIsUnavailableUntilTheyReturn`, formerly `BulkCoflowEndsAlthoughItsWitnessesNeverReturn` | The miss that it expected can be a wrong answer. It now checks the error, and the miss and the empty tables once a witness returns |
| `isolated_replaced_daemon_returns_released_flow` | Its control expected the flow during the partition. It now checks the error and its remedy, and the flow after the heal |

**The simulator's exemption for erasure** (377b04a2) only renames a violation, which is then exempt only after an undeclared rollback with a second disk fault. So it stays within the fault model's exception.
It was wider than [its argument](erasure-evidence.md#the-limit-of-the-evidence) in two ways: it covered any disk that had ever been rolled back, and any `finish_late` coflow that had missed before its success.
The first two pairs of runs in that argument are indistinguishable only if no reachable host knows of the success, which the checker does not verify.

**The erasure of a missed coflow's copies on the word of its original lead** satisfies rule 5. That lead cannot have lost a success of its own, and since the fix of K1010 it announces no miss that a replacement can have contradicted.

## The third review

This model-run review read the changes from 89e1ce77 to 11a513f1, and the read barrier's. Its author wrote no product code, and judged by reading unless a row names a run.
Its own two changes, in the first table, have had no second review.

| Weakened | What was lost | Now |
|---|---|---|
| `failure-domains`, loosened after 4 of 1,000 seeds had failed | It excused `outcome_unknown` for every coflow of a lost lead after any crash. [The documented limit](../docs/stored-coflows.md#lost-hosts) needs a receiver without the outcome, and a restarted witness | The lead must have had a running coflow or an unrecorded outcome, and one of its witnesses must have crashed. Those four seeds and 600 from 720000 pass. The rule still covers all coflows of such a lead |
| `FailureDomainCampaignTest` | It ran seed 700073 through `RunScenario`, which is not the mix `failure-domains` | It calls `RunSeed`. The seed passes in `coflow sim` |
| The partitioned cases of `SupersededHistoryTest.RemovedVoters*` and `superseded_history_undoes_release` | They end before their assertion. With the old steps, real daemons **deliver a released flow** | [K1003](bugs/bug-1003-superseded-history-undoes-release.md) is open again, with a script that is expected to fail |

| Weaker, and not restored | Change |
|---|---|
| Every `ScenarioTest` | It keeps the id order, which the product uses only up to eight hosts. For larger clusters, the hash order is covered by `FleetTest`, the campaigns and the scripts |
| `UndrainAfterTheLoss...`, `drained_cluster_depends_on_one_host` | `recover` is refused until the silent registrar is declared removed. The product promises less |
| `HostThatHasResumedASupersededHistory...` | Six hosts and a declaration replace four and an omission, which is now refused. Its checks of the read are unchanged |
| `UnansweredHandshakesDelayLaterOnes` | 93 peers instead of 78, because the search has its own window. The product costs more |
| `FleetOperationTest` | Its drain starts 40 s after the failure. No test bounds a drain that starts with it; see [K1110](bugs/bug-1110-drain-waits-for-set-without-quorum.md) |
| `fleet/rack_outage --no-labels`, `fleet/rack_removed` | They accept `recover --assume-current`: on up to 7 hosts, and on any number unless labels and `--control` are given |
| `BulkCoflowWithoutWitnesses...` | The error replaces a miss that can be wrong, which is right. Nothing replaces its check of `unreachable_peers` |

| Accepted | Tests |
|---|---|
| Stricter | The four tests that the second review found weaker have their old form. `CopyPlacementTest` loses the whole rack. `NoRollbackExcusesAnErasure`, `NestedFailoverTest`, `ReusedIdTest`, and the rules of `check_history.py` for stalls and lost disks |
| As strict | `CampaignVariantTest` has the same seeds. The scripts that take their roles from `history.witnesses`. The new texts of errors. The control of `isolated_replaced_daemon_returns_released_flow` |
| A changed setup, with the same assertions | `MirrorAndRepairOfOneAttemptBothEnd` still asserts that the mirrors exist. The test of gRPC statuses refills a documented budget |
| Only limits that no promise depends on | CTest's timeout under the sanitizers. The 8 datagrams of `OnlyAReadAfterTheLeaseAsksTheWitnesses` |

**The simulated operator restarts a daemon** if the error of `recover` says so. That is accepted, since a real operator would, and it excuses no wrong answer. After single disk faults, any remedy is still a violation
unless the operator is one that acts early. The restart does hide a defect: in about 1 of 1,000 `durability` seeds the error wrongly says that other hosts have later facts, and no test fails by that.

**The audit skips stopped receivers** only while a rack is away. The audit after the heal reads their flows.

## The fourth review

This model-run review read the changes from f9878f1d to 43401135. Its author wrote none of them, and judged by reading unless a row names a run.

**`DiskHistory` was weakened for seed 904072 of `durability`.** After the loss of all three disks, a cluster file omitted the only restored one, so the receiver started another history and its reads failed with `outcome_unknown`.
The fault model allows an error there, and the bytes must still be on a disk, so the old rule was wrong. But the new one was wider than that argument: an omission for an instant, even at a stopped host,
excused any later loss of the history. It now applies only if a listed host has another history before that file changes. The seed still passes, and so do 240 from 931400. This narrowing is the reviewer's own change, and has had no second review.

| Verdict | Tests |
|---|---|
| Stricter | The partitioned cases of `SupersededHistoryTest` and `history/superseded_history_undoes_release` reach their assertion again, and assert which recoveries need a `recovery_id`. `outdated_registrars_undo_release` no longer accepts a refusal. `drained_cluster_depends_on_one_host` declares no host removed. `ConvergenceTest` bounds the traffic |
| As strict | `ScenarioTest::RecoverHistory`, the operators and the scripts set the requested `recovery_id`, which is the documented remedy and excuses no answer. The tests of a refusal call `RunRecoverCommand`. The four tests that interrupt a recovery still reach its first set: every host responds, or they wait for its ballot |
| A changed setup, with the same assertions | `HostThatHasResumedASupersededHistoryUndoesNoRelease`, `PowerLossDuringARecoveryLetsNoStaleReplicaUndoARelease`, `RecoverResumesAHostThatInitRefuses`, and the Python test of `/health` |
| Follows a deleted rule | `NewDirectoryNeedsThreeOfFourRegistrarsThatHaveRestarted` checks only that three suffice. `NoTakeoverMissesEveryHostOfARecovery` checks the other side |
| Rewritten with their classes | `IoThreadsTest` sends 9,000 datagrams instead of 24,000, and checks their order and last byte instead of every byte. `BusyLinkTest` is unchanged but for its name |

**Four transcript tests of grant expiry have later times**, since a reply's grant lasts 180 ms instead of 90. They are as strict for that lifetime: each grant is at most 11 ms past it, and would be valid if its delay were ignored.
The product has less margin, though: 20 ms below P3's limit instead of 110. An `initial_rtt` above 30 ms now takes the lifetime past 200 ms. On real processes,
`coflow bench --faults random --fault-interval 100ms --duration-s 20` with seeds 31471 to 31473 had 515 faults and 1,484 demotions. It found no violation, and the longest split priority was 35 ms.

## The fifth review

This model-run review checked the tests that were listed as loosened or flaky. Its author wrote none of those changes, and judged by reading unless a row names a run. Its own changes have had no second review.

| Id | Test | Verdict |
|---|---|---|
| U48 | `CampaignVariantTest` | **Right.** It has the same 40 seeds and assertions, and no promise depends on CTest's timeout |
| U49 | The exemption for rollbacks | **Right.** It is no wider than the fault model's exception, and needs a fact of that coflow on the rolled-back disk. It excused 3 violations in 500 `many-disks` seeds. It covers an erasure only after a miss, whose flows expire. The checker still does not verify that no reachable host knew of the success |
| U50 | Three excuses | **One is removed:** that for the erased copy of a repeated `Send`, which could hide [K1708](bugs/bug-1708-repeated-send-last-copy.md). Seeds 201143 and 75120192 pass without it, as do 300 of `many-disks` and 150 of `durability`. **Two stay.** Seed 904072 fails without its own, by an error that the fault model allows. That for a lost lead is a documented limit, and the bytes must still be read. 60 seeds pass without it, which is too few against 4 failures in 1,000. It still covers all coflows of such a lead |
| U51 | 10 s more for trees | **Restored earlier**, with the fix of U35 |
| U52 | 256 bytes for each group | **Right.** The permanent records grow with the cluster, so no constant fits. No group of a coflow may remain, and below 32 groups the limit is lower than 8 KiB |
| U53 | The load on real daemons | **Restored:** the mix `omission` omits hosts for good, and one run of 25 s with three omissions held. A `Release` is repeated only if it failed with an earlier `Read`, which the checker verifies. Exit status 1 is **right**: a stop that cannot sync is not clean |
| U54 | `FleetOperationTest` | **Restored** as `FleetDrainTest`, whose drains start with the failure of a host that they witness. They take 27 s, so the limit is `host_loss_timeout` plus 10 s: the witnesses of a silent host are promised no earlier. The cases of 2,000 hosts take minutes, stay disabled, and were not run |
| U55 | `--assume-current` | **Right**, and not run. A host without most of its voters cannot rule out a replacement, and no disk is rolled back, so the operator's assertion is true. With labels and one failed rack, no host may need it. `rack_removed` still does not bound how many hosts need it otherwise |
| U56 | The id order | **Right.** Those tests aim faults at voters by id. `FleetTest`, the campaigns and the scripts use the hash order |
| U57 | Limits and lost checks | **Restored:** `unreachable_peers`, and the size and every byte of 24,030 datagrams in `IoThreadsTest`. The 93 peers are now 80, the exact count: the search's window of 8 replaces 6 witnesses. The 1,152 idle datagrams are **right**: 1,120 are the heartbeats of the design, and a run has exactly those |
| U58 | Three setups | **Right.** Only 0.5.0 writes such small segments, and the tested build must still free them. Four restored hosts let 0.3.0 complete for every key, and the bytes are still compared. `AdmissionGate` skips an update by design, and a node repeats its limits every 50 ms |
| U59 | Two flaky tests | **The script is fixed.** Its large flows were demoted, which gives the shedder no sample. Small ones behind a slow interface were shed in 6 of 6 runs. **`OverloadTest` is unchanged, and shows a bug.** It is deterministic, but any change of timing draws another run. Almost nothing completes in its first second, and in some runs shedding lapses in the other: [K2230](bugs/bug-2230-shedding-lapses-under-steady-overload.md) |
| | `LeadPriorityTest` | It dropped every `StatusProxyFrame`. It now also runs with a proxy that reaches the receiver, and with one that is cut off until the heal. Five of those cases fail if a proxy announces nothing |

## The testers' reviews

Four independent, model-run tests of the fixes between ddabd0e5 and a762b9d4 also read the tests that those fixes had changed. The changes in the last column have had no second review.

| Test | Verdict | Now |
|---|---|---|
| `DamagedCopyTest`, `OrphanTest`, `KnownLossTest`, `ControlTrafficTest`, `TrialWidthTest`, `NestedFailoverTest`, both soaks, `test_file_sources.py` | As strict, or stricter | |
| `LeadPriorityTest` | It tested only the fallback | It also runs with a proxy |
| K2060's test, and `SilentJoinerStops...` | They hid K2191 and K2186 | Restored |
| `RenewalTest`, `ShardOfALostHost...` | They check `not_found` 1 and 2 s later, since the product gives it later | Unchanged |
| `LongStatusTest` | Exact, but a stop is no longer bounded by 1 s | Unchanged |
| `BurstsAfterAnOverloadAreNotRefused` | A gap of 40 ms was looser than the design needs | 24 ms; it was 20 |
| `status/long_partition_priority_split` | It could not fail: since the fix of K1873, the cut-off pairs' `Send`s end before the heal | It repeats them after the heal, and requires demoted payload from each. It no longer has a transfer that spans the heal |

These changes followed failures in CI, and have had no review. Four checks of `not_found` in the Go, C and Python tests now wait while the answer is `unavailable`, which the directory gives for up to 5 s after a sign of a missed change.
`SpoolMemoryDeathTest` asks for 256 MiB instead of one byte, since one byte no longer takes a file of that size. The test of U37 is expected to fail, because its fix is incomplete.

# The losses for which no host has evidence

The manual excludes some faults from its promises. This entry examines each for evidence that a daemon could use. A daemon acts only on its disk and its messages, so a case has no fix if
another run, which requires the opposite action, gives it the same of both.

| Bug | The run with the faults | The same run to the daemon, and what it requires | Test that is expected to fail |
|---|---|---|---|
| U1 | A receiver and its witnesses are rolled back, undeclared, and the holder has crashed before it logged the success | All lose power during the coflow. The copy is erased, or each power loss leaves orphans | `KnownLossTest.HolderThatCrashesAtTheSuccess*` |
| U2 | A lead loses its disk, its witnesses are rolled back to before a success, and no host that responds knows of it | The lead loses its disk just before the success. The coflow resumes, and misses | `KnownLossTest.SuccessSurvives*` |
| U3 | A backup is written into the existing files of a daemon that crashed within a second of it, or on FUSE | The daemon crashed at the time of the backup. It keeps its vote | `DirectoryIdTest.CopyInPlaceAfterACrash*` |
| U5 | Witnesses that run 0.6.0 are restored, and an upgraded owner loses its disk | The release never happened. Those daemons report nothing else, and cannot be changed | `history/restored_old_witnesses_undo_release` |
| U6 | `recover` finds a flow without a release | The release was on the lost disks. The flow must not be delivered again | `KnownLossTest.AcknowledgedFlowIsReadable*` |
| U8 | An owner loses its disk, one witness with the release is rolled back, and the other is down | The release never happened. Waiting for all three witnesses would let any host that is down block a restart | `KnownLossTest.ReleaseSurvivesADiskLossAndAnUndeclaredRollback` |
| U9 | The cluster file loses the `recovery_id`, the host its disk, and the hosts that know of the recovery are down | There was no recovery. The host catches up | `KnownLossTest.ReleaseSurvivesADiskLossAndTheLossOfTheRecoveryId` |
| U12 | `recover --assume-current` after the loss of a release | The assertion is true. The flow is delivered | `KnownLossTest.ReleaseSurvivesAFalseAssumeCurrent` |

## Where there was evidence

- **U12, a cluster file that omits a host.** A recovery trusted that every host had responded, although the sets that it found named hosts outside the file. It now asks for a `recovery_id` then
  (`SupersededHistoryTest.RecoveryWithAFileThatOmitsTheCurrentRegistrars`). An omitted host that no set names stays invisible.
- **U5, an upgraded host on a copied directory.** It [no longer votes](bugs/bug-1920-backup-from-before-upgrade.md) in a set without ids. A copy of a directory of 0.6.0 that does not preserve modification times looks like the original. The log of that release has no reliable wall-clock time with which to compare the birth times of its files.

## Options that were rejected

| For | Option | Reason |
|---|---|---|
| U1 | The holder syncs the receiver's position before a `Send` succeeds | One more sync on the critical path of every flow, and a holder that never gets the Receipt still has no evidence |
| U1 | A copy is an orphan whenever both hosts have restarted | Each power loss fills the quotas for `orphan_retention` |
| U2 | A receiver keeps its sealed flows as orphans if a lead with another directory reports their miss | The status stays wrong, and those flows' `Send`s have failed. Each lead that loses its disk during a shuffle would fill the receivers' quotas for `orphan_retention` |
| U3 | Compare `ctime` | `chown -R` or a relabelling after a fleet's power loss would change every id; see [the id of a data directory](directory-id.md) |
| U6 | Orphans never expire | They count in the quotas, so the host would in the end refuse all coflows. `orphan_retention` sets the time, and an alert fires after 15 minutes |
| U9 | Witnesses report the `recovery_id` of their own files | A fleet reverts one shared file, so they have lost it too |

## A repeated `Send`

[K1708](bugs/bug-1708-repeated-send-last-copy.md) is fixed while the sender's new directory is in its first incarnation, and it has seen only one of the lead. After a further restart of either, a spec from before the loss of every disk
looks like one whose lead crashed before this host saw it. The job has got `outcome_unknown`, and has the source. The lead cannot settle it from its log, which a power loss can leave without an incarnation's record.
Applying the rule in every incarnation of the sender keeps that copy, but left orphans without any disk fault in 12 of 40 `power-loss` seeds. A synced record of each incarnation would let a running lead tell the two runs apart.
It would not help while that lead is down or removed, and each start would wait for a sync before its first `CreateSpec`, so it was not built.
`KnownLossTest.RestartedSenderKeepsTheCopyOfASendThatItRepeatsAfterEveryDiskWasLost` is expected to fail.

# K1992: A receiver that was down during an undone removal erases the manifests on its intact disk

Status: open
Severity: lost data

**Found by** the independent, model-run test of the fixes for undone removals.

**Promise** Nothing acknowledged is lost (B4, S3). "An owner that is listed again rewrites its facts up to that version" (`src/core/replication/README.md`).

**Symptom** A receiver is killed or stopped cleanly, and is in `removed_host_ids` for longer than `copy_retention`. It is listed again, and starts with its intact disk. `Read` of its complete coflows fails for good with
`kOutcomeUnknown`: "has succeeded, but neither host 0 nor its witnesses have a record of flows that it received". The flows and their copies are orphans, which are erased after `orphan_retention`.
This needs one write of a fact in the last seconds before the stop, as on any busy host, and then hits the older coflows too. The running coflows that the host leads are forgotten as well.
If the daemon was idle for 15 s before the kill, or only cut off, `Read` returns the flows. 0.7.0 has the bug too.

**Cause** By the code. The deputy leaves the witnesses' watermark in the set as `erased_version`. The owner saves its own watermark lazily (`kWatermarkSaveInterval`), and a clean stop does not save it. So after the start it is below `erased_version`, and
`FactLog::EraseObsoleteFacts` erases every fact up to that version, also those far below the stored watermark. `FinishMerge` calls it before `AddRewrites`, so the fix of K1945 finds nothing to rewrite. `HandleScanEnd` makes the same comparison.

**Fix** An erasure by a deputy (`deputy_erased_version_`) should not apply to a directory that was never restored, whose log has each of the owner's own erasures.

**Tried** Both comparisons skipped the erasure if `WitnessGroup::IsOwnerNamed` and the set's epoch differed from that of its `erased_version`. The script then held, but a rollback to a snapshot undid a release in
`MembershipTest.ReleaseOutlivesTheWitnessesOfAnAbsentReceiverWithoutFacts`, `ReleaseOutlivesUnnoticedLossesOfAllWitnesses` and `ReleaseOutlivesTheDisksOfAllVoters`. A snapshot keeps the directory id, and the epochs also differ
once a deputy has replaced a witness after the owner's own erasure. So the set must record who has erased the facts, which changes the wire and disk formats. `OrphanTest.ReceiverThatReturnsLongAfterItsRemovalErasesNothing`
and `OrphanTest.CrashDuringTheCatchUpAfterARemovalErasesNothing` expect the orphans of this bug, and must change with a fix.

**Tests** `tests/reproductions/history/undone_removal_of_stopped_receiver_loses_flows.py`: broken with SIGKILL and with `--clean`, and on 0.7.0; the control and `--idle 15` held. A randomized load has shown it on two hosts.

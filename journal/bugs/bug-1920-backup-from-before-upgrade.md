# K1920: Backups from before the upgrade from 0.6.0 undo a release

Status: partly fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's procedures.

**Symptom.** All hosts are restored from copies that were taken while they ran 0.6.0. They look like a first upgrade, and deliver a released flow.

**Cause.** Those directories have no `directory_id`, and their sets no ids.

**Fix.** A directory of an earlier format counts as restored if its active segment was created after its last modification, as by `cp -a`, `tar` or `rsync -a`. A restored replica whose set records no id
for it takes a new one and, as a witness, loses its watermark, so it has no vote. A copy that does not preserve times [stays undetected](../undetectable-rollbacks.md).

**Why no fix is possible for such a copy.** Take a cluster of 0.6.0 that starts, stores a coflow and stops within the time that the copy takes, and whose machines then reboot. Its files have the same bytes, and the same differences
between their times, as the restored ones, and its upgrade must deliver the flow. The log's monotonic times end with the reboot. Its epochs include the wall clock only from a host's second start on, and comparing those with the files'
birth times would let a step of that clock take the votes of intact directories.

**Cost.** A directory of 0.4.0 to 0.6.0 that is copied just before its upgrade counts as restored. If most hosts do that together, they need `coflow recover --assume-current`.

**Tests.** `RestoredDataDirectoryTest`, `PosixTest.RecognizesACopyThatPreservesTheModificationTime`. Script: `operations/backup_from_before_upgrade_undoes_release`, which is expected to fail with `--without-times`.

# K911: A directory from an earlier life of a host under 0.5.0 erases its later flows

Status: partly fixed
Severity: lost data
Remaining: The facts that 0.5.0 wrote stay exposed for as long as the host or a witness lacks the space to rewrite them, or they exceed 32 MiB and a witness still runs 0.5.0.

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** B4, S3. After the reuse of an id under 0.5.0, or a rollback to it with empty directories, one host returns with a directory
from before that. The owners report that another daemon has run, and lose their manifests at the next restart.

**Cause.** Every history that 0.5.0 starts has the id 0 and counts its epochs from the beginning, and the upgrade keeps it. The watermarks
of the earlier history then covered the facts of the later one.

**Fix.** With K903, an upgraded owner's epoch is above those of the earlier history. It commits every older fact again under such an
epoch: up to 32 MiB in its catch-up, and otherwise in slices of 128 KiB afterwards. Before each, the owner and every witness must have eight times the
remaining size or 256 MiB free; without that limit, the rewrite filled nearly full disks. It checks again twice a second. A witness that runs 0.5.0
reports no free space, so more than 32 MiB wait for its upgrade.

Until a fact is rewritten, a read quorum with the earlier directory sees one replica with the fact and one whose watermark covers it. So does a quorum
with one old disk after a release, where the erasure is required. No rule that only reads the replicas can be right in both runs.

The first fix made a restored owner ignore its own watermark instead. The independent, model-run test of that fix showed that a deputy, or a
restart before the merge, still erased the facts of 0.5.0.

**Cost.** All facts are written once more after the upgrade. An owner that still runs 0.5.0 is not protected.

**Tests.** In `operations`: `upgrade_trusts_earlier_witness_set`, `upgrade_after_rollback_erases_flows_of_050`,
`upgrade_with_reused_id_trusts_old_backup`, `upgrade_of_host_that_missed_rollback_erases_flows`,
`upgrade_after_rollback_trusts_earlier_directory`, `upgrade_deputy_trusts_directory_before_rollback` and
`upgrade_restart_trusts_earlier_directory`. The simulator cannot start history 0.
`operations/upgrade_without_space_leaves_facts_of_050` failed without the slices, and `store/upgrade_fills_disks_with_rewritten_facts` without the limit.
`operations/upgrade_with_lasting_lack_of_space` is expected to fail.

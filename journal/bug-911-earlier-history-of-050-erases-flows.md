# K911: A directory from an earlier life of a host under 0.5.0 erases its later flows

Status: partly fixed
Severity: lost data
Remaining: The facts that 0.5.0 wrote stay exposed until a start at which they take at most 32 MiB and an eighth of the free space.

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** B4, S3. After the reuse of an id under 0.5.0, or a rollback to it with empty directories, one host returns with a directory
from before that. The owners report that another daemon has run, and lose their manifests at the next restart.

**Cause.** Every history that 0.5.0 starts has the id 0 and counts its epochs from the beginning, and the upgrade keeps it. The watermarks
of the earlier history then covered the facts of the later one.

**Fix.** With K903, an upgraded owner's epoch is above those of the earlier history. Its first catch-up with such an epoch, and without a
full disk, commits every older fact again under it.

The first fix made a restored owner ignore its own watermark instead. The independent, model-run test of that fix showed that a deputy, or a
restart before the merge, still erased the facts of 0.5.0.

**Cost.** The catch-up after the upgrade writes all facts once. An owner that still runs 0.5.0 is not protected.

**Tests.** In `operations`: `upgrade_trusts_earlier_witness_set`, `upgrade_after_rollback_erases_flows_of_050`,
`upgrade_with_reused_id_trusts_old_backup`, `upgrade_of_host_that_missed_rollback_erases_flows`,
`upgrade_after_rollback_trusts_earlier_directory`, `upgrade_deputy_trusts_directory_before_rollback` and
`upgrade_restart_trusts_earlier_directory`. The simulator cannot start history 0.
Without that limit, the rewrite filled nearly full disks (`store/upgrade_fills_disks_with_rewritten_facts`).
`operations/upgrade_without_space_leaves_facts_of_050` is expected to fail.

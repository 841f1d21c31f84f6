# K911: A directory from an earlier life of a host under 0.5.0 erases its later flows

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** B4, S3. After the reuse of an id under 0.5.0, or a rollback to it with empty directories, one host returns with a directory
from before that. The owners report that another daemon has run, and lose their manifests at the next restart.

**Cause.** Every history that 0.5.0 starts has the id 0 and counts its epochs from the beginning, and the upgrade keeps it. The watermarks
of the earlier history then covered the facts of the later one.

**Fix.** With K903, an upgraded owner's epoch is above those of the earlier history. That leaves the facts that 0.5.0 wrote, if the owner
itself gets the old directory. In history 0, an owner therefore ignores its own watermark for the facts of a replica whose watermark is from
a later election than its disk's.

**Cost.** None. An owner that still runs 0.5.0 is not protected.

**Tests.** `operations/upgrade_with_reused_id_trusts_old_backup`, `operations/upgrade_of_host_that_missed_rollback_erases_flows` and
`operations/upgrade_after_rollback_trusts_earlier_directory`. The last also stores flows under 0.5.0, and failed with K903's fix alone. The
simulator cannot start history 0.

# K911: A directory from an earlier life of a host under 0.5.0 erases its later flows

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** B4, S3. After the reuse of an id under 0.5.0, or a rollback to it with empty directories, one host returns with a directory
from before that. The owners report that another daemon has run, and lose their manifests at the next restart.

**Cause.** Every history that 0.5.0 starts has the id 0 and counts its epochs from the beginning, and the upgrade keeps it. The watermarks
of the earlier history then covered the facts of the later one.

**Fix.** The upgraded coordinator records the directory ids in the set, under an epoch above those of the earlier history. The earlier directory is not named, so it is never merged; see [directory-votes.md](../directory-votes.md).

Release 0.6.0 wrote every fact again under such an epoch instead. That needed free space on four hosts, filled nearly full disks, and left the facts exposed while space was short. It is deleted.

**Cost.** None. The protection begins once the hosts are upgraded.

**Tests.** In `operations`: `upgrade_trusts_earlier_witness_set`, `upgrade_with_reused_id_trusts_old_backup`, `upgrade_without_space_leaves_facts_of_050` and `upgrade_with_lasting_lack_of_space`.
The simulator cannot start history 0.

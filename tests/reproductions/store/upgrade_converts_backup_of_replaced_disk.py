#!/usr/bin/python3
"""O12, S9: a backup of 0.3.0 from before a disk replacement undoes a release.

On 0.3.0 (--old-build-directory), host 0 receives three coflows, is backed up, and releases them. Its disk
is replaced, and it receives five more. After the upgrade, host 0 alone is restored from the backup.
With --control, the disk is not replaced.
"""

from upgrade_support import Upgrades, require_condition, run_upgrade_scenario

RECEIVER, SENDER = 0, 2


def check_upgrade(cluster, options) -> str | None:
    upgrades = Upgrades(cluster, options)
    upgrades.start_old_release()
    released_coflows = [upgrades.store_coflow(index, SENDER, RECEIVER) for index in range(1, 4)]
    upgrades.create_backups([RECEIVER])
    upgrades.start_old_release()
    for spec, _ in released_coflows:
        released = cluster.run_command(RECEIVER, "release", spec)
        require_condition(released.returncode == 0, f"release: {released.stderr}")
    upgrades.stop_hosts()
    if not options.control:
        cluster.erase_data_directory(RECEIVER)
    upgrades.start_old_release()
    for coflow_id in range(4, 9):
        upgrades.store_coflow(coflow_id, SENDER, RECEIVER)
    upgrades.start_new_release()
    upgrades.restore_backups([RECEIVER])
    upgrades.start_new_release()
    errors = [upgrades.check_flow(RECEIVER, *coflow) for coflow in released_coflows]
    print("Reads:", errors)
    return None if all(errors) else f"{errors.count(None)} released flows are delivered again"


run_upgrade_scenario(check_upgrade, __doc__)

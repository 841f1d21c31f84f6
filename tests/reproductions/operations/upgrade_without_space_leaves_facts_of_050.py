#!/usr/bin/python3
"""K911: as upgrade_after_rollback_erases_flows_of_050, with a nearly full disk at the upgrade.

Needs root. With --control, host 0 gets an empty directory instead of the earlier one.
"""

import shutil
import subprocess
import time

from support import run_scenario
from upgrade_after_rollback_erases_flows_of_050 import (
    HOSTS,
    RESTORED_HOST,
    add_options,
    check_restore,
)

FREE_BYTES = 200_000


def check_upgrade(cluster, options, frees_space: bool = True) -> str | None:
    mount_point = cluster.get_path(RESTORED_HOST, "data").parent
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", mount_point], check=True)

    def upgrade_hosts(cluster) -> None:
        filler_path = mount_point / "filler"
        for host in reversed(HOSTS):
            cluster.require_repair()
            cluster.stop_host(host)
            if host == RESTORED_HOST:
                filler_path.write_bytes(bytes(shutil.disk_usage(mount_point).free - FREE_BYTES))
            cluster.start_host(host)
        time.sleep(3)
        if frees_space:
            filler_path.unlink()
        time.sleep(3)
        cluster.require_repair()

    try:
        return check_restore(cluster, options, upgrade_hosts)
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


if __name__ == "__main__":
    run_scenario(check_upgrade, __doc__, add_options=add_options)

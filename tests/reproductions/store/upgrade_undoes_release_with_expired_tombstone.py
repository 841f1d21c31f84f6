#!/usr/bin/python3
"""S9, B3: the upgrade after a partial rollback undoes a release whose tombstone has expired.

Host 0 receives a flow from host 1 on 0.3.0 (--old-build-directory). Five hosts are backed up and
upgraded. All but host 1 return to 0.3.0 and their backups. The job releases the coflow, and all hosts are
upgraded again once 0.3.0 has no record of it. With --control, host 1 is restored too.
"""

import argparse
import time
from typing import Any

from upgrade_support import HOSTS, Upgrades, require_condition, run_upgrade_scenario

RECEIVER, ABSENT_HOST = 0, 1
PRESENT_HOSTS = [host for host in HOSTS if host != ABSENT_HOST]


def check_upgrade(cluster: Any, options: argparse.Namespace) -> str | None:
    upgrades = Upgrades(cluster, options)
    upgrades.start_old_release()
    spec, payload = upgrades.store_coflow(1, ABSENT_HOST, RECEIVER)
    upgrades.create_backups(HOSTS)
    upgrades.start_new_release()
    upgrades.restore_backups(HOSTS if options.control else PRESENT_HOSTS)
    upgrades.start_old_release(PRESENT_HOSTS)
    released = cluster.run_command(RECEIVER, "release", spec)
    require_condition(released.returncode == 0, f"release: {released.stderr}")
    time.sleep(40)  # The tombstone outlasts the deadline by retry_period plus copy_retention.
    upgrades.start_new_release()
    error = upgrades.check_flow(RECEIVER, spec, payload)
    print("Read:", error)
    return None if error else "a released flow is delivered again"


run_upgrade_scenario(check_upgrade, __doc__, settings='retry_period = "2s"\ncopy_retention = "20s"')

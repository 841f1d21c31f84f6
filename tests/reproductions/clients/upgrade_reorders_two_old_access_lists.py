#!/usr/bin/python3
"""Q11, Q16: a restart restores the older access list if both processes have the 0.5.0 library.

The older process of uid 1001 allows all users, and the newer one only its owner. Both reconnect
within 40 ms of a planned restart, so by K946 and K954 uid 1002 must be denied or get `unavailable`.
It gets replies whenever the older process reconnects last. In the control, the newer process has the
new library. --previous-build-directory names a build of 0.5.0.
"""

import os
import shutil
import signal
import time

from support import require, run_reproduction
from upgrade_restores_old_access_list import BUILD_VARIABLE, CALLER_UID, OWNER_UID

RESTART_COUNT = 20


def run_scenario(cluster, is_control):
    cluster.directory.chmod(0o755)
    new_path = shutil.copy(cluster.cli_path, cluster.directory / "coflow")
    old_path = shutil.copy(f"{os.environ[BUILD_VARIABLE]}/bin/coflow", cluster.directory / "old")
    newer_path = new_path if is_control else old_path
    time.sleep(1.5)
    for cluster.cli_path, flags in (old_path, ["--allow-all-users"]), (newer_path, []):
        service = cluster.start_cli(1, "serve", "db", *flags, "--", "echo", "rows", user=OWNER_UID)
        require(service.stdout.readline(), "serve did not start")
    cluster.cli_path = new_path
    arguments = ["gather", "db", "host1", "--owner", OWNER_UID, "-t", "3s"]
    result = cluster.run_cli(0, *arguments, user=CALLER_UID)
    require("permission_denied" in result.stderr, result.stderr)
    for restart_number in range(1, RESTART_COUNT + 1):
        cluster.stop_host(1, signal.SIGTERM)
        cluster.start_host(1)
        time.sleep(0.7)
        if "rows" in cluster.run_cli(0, *arguments, user=CALLER_UID).stdout:
            return [f"uid {CALLER_UID} was denied, and gets a reply after restart {restart_number}"]
    return []


run_reproduction(run_scenario, __doc__)

#!/usr/bin/python3
"""Q11, Q16: the newest registration's access list is ignored if its process has the 0.5.0 library.

A process of uid 1001 with the new library allows all users. After a planned restart of the daemon,
a process of 0.5.0 registers the same service for its owner only, as a unit that is ordered after
the daemon's would. Uid 1002 must then be denied. The control starts it 2 s after the daemon.
--previous-build-directory names a build of 0.5.0.
"""

import os
import shutil
import signal
import time

from support import describe_result, require, run_reproduction
from upgrade_restores_old_access_list import BUILD_VARIABLE, CALLER_UID, OWNER_UID


def run_scenario(cluster, is_control):
    cluster.directory.chmod(0o755)
    new_path = shutil.copy(cluster.cli_path, cluster.directory / "coflow")
    old_path = shutil.copy(f"{os.environ[BUILD_VARIABLE]}/bin/coflow", cluster.directory / "old")

    def start_service(cli_path, *flags):
        cluster.cli_path = cli_path
        service = cluster.start_cli(1, "serve", "db", *flags, "--", "echo", "rows", user=OWNER_UID)
        require(service.stdout.readline(), "serve did not start")

    start_service(new_path, "--allow-all-users")
    cluster.stop_host(1, signal.SIGTERM)
    cluster.start_host(1)
    time.sleep(2 if is_control else 0.3)
    start_service(old_path)
    time.sleep(2)
    arguments = ["gather", "db", "host1", "--owner", OWNER_UID, "-t", "3s"]
    result = cluster.run_cli(0, *arguments, user=CALLER_UID)
    print(describe_result(result))
    return [f"uid {CALLER_UID} is not allowed, and gets a reply"] * ("rows" in result.stdout)


run_reproduction(run_scenario, __doc__)

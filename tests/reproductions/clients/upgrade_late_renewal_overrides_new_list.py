#!/usr/bin/python3
"""Q11, Q16: a process of 0.5.0 gets its older access list back within 1 s of a restart (K946).

The older process allows all users. It is suspended briefly while the daemon restarts and a new
process registers an owner-only list, and reconnects within 0.7 s of the start. The denied user then
gets replies. In the control, the older process reconnects first. --previous-build-directory names
a build of 0.5.0.
"""

import os
import shutil
import signal
import time

from support import require, run_reproduction
from upgrade_restores_old_access_list import BUILD_VARIABLE, CALLER_UID, OWNER_UID


def start_service(cluster, *flags):
    service = cluster.start_cli(1, "serve", "db", *flags, "--", "echo", "rows", user=OWNER_UID)
    require(service.stdout.readline(), "serve did not start")
    return service


def run_scenario(cluster, is_control):
    cluster.directory.chmod(0o755)
    new_path = shutil.copy(cluster.cli_path, cluster.directory / "coflow")
    old_path = shutil.copy(f"{os.environ[BUILD_VARIABLE]}/bin/coflow", cluster.directory / "old")
    cluster.cli_path = old_path
    old_service = start_service(cluster, "--allow-all-users")
    cluster.cli_path = new_path
    cluster.stop_host(1, signal.SIGTERM)
    if not is_control:
        old_service.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    cluster.start_host(1)
    time.sleep(0.2)
    start_service(cluster)
    old_service.send_signal(signal.SIGCONT)
    delay = time.monotonic() - start_time
    require(delay < 0.7, f"the older process resumed only after {delay:.2f} s")
    time.sleep(2)
    arguments = ["gather", "db", "host1", "--owner", OWNER_UID, "-t", "3s"]
    if "rows" in cluster.run_cli(0, *arguments, user=CALLER_UID).stdout:
        return [f"uid {CALLER_UID} gets a reply; the older process resumed after {delay:.2f} s"]
    return []


run_reproduction(run_scenario, __doc__)

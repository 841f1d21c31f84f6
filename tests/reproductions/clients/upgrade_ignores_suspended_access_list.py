#!/usr/bin/python3
"""Q11: with the 0.5.0 library, an older access list applies until the newest process reconnects.

The older process of uid 1001 allows all users, and the newer one only its owner (K946). The newer
one is suspended during a planned restart. In the control, it is not.
--previous-build-directory names a build of 0.5.0.
"""

import os
import shutil
import signal
import time

from support import require, run_reproduction
from upgrade_restores_old_access_list import BUILD_VARIABLE, CALLER_UID, OWNER_UID


def run_scenario(cluster, is_control):
    cluster.directory.chmod(0o755)
    cluster.cli_path = shutil.copy(f"{os.environ[BUILD_VARIABLE]}/bin/coflow", cluster.directory)
    for flags in ["--allow-all-users"], []:
        service = cluster.start_cli(1, "serve", "db", *flags, "--", "echo", "rows", user=OWNER_UID)
        require(service.stdout.readline(), "serve did not start")
    arguments = ["gather", "db", "host1", "--owner", OWNER_UID, "-t", "3s"]
    result = cluster.run_cli(0, *arguments, user=CALLER_UID)
    require("permission_denied" in result.stderr, result.stderr)
    cluster.stop_host(1, signal.SIGTERM)
    if not is_control:
        service.send_signal(signal.SIGSTOP)
    cluster.start_host(1)
    time.sleep(1)
    result = cluster.run_cli(0, *arguments, user=CALLER_UID)
    service.send_signal(signal.SIGCONT)
    return [f"uid {CALLER_UID} was denied, and gets a reply"] * ("rows" in result.stdout)


run_reproduction(run_scenario, __doc__)

#!/usr/bin/python3
"""Q11, Q16: after a daemon restart, a user whom the newest process denies can call the service.

Two processes of uid 1001 serve one service. The older one allows all users, and the newer one only
its owner. Uid 1002 calls it after each of up to 20 planned restarts. The control has no restart.
"""

import shutil
import signal
import time

from support import describe_result, require, run_reproduction

OWNER_UID = 1001
CALLER_UID = 1002


def run_scenario(cluster, is_control):
    cluster.directory.chmod(0o755)
    cluster.cli_path = shutil.copy(cluster.cli_path, cluster.directory / "coflow")
    for options in (["--allow-all-users"], []):
        version = "old" if options else "new"
        service = cluster.start_cli(
            1, "serve", "db", *options, "--", "echo", version, user=OWNER_UID
        )
        require(service.stdout.readline(), "serve did not start")

    def call_service():
        arguments = ["gather", "db", "host1", "host1", "--owner", OWNER_UID, "-t", "3s"]
        return cluster.run_cli(0, *arguments, user=CALLER_UID)

    result = call_service()
    require("permission_denied" in result.stderr, describe_result(result))
    for restart_count in range(1, 21):
        if not is_control:
            cluster.stop_host(1, signal.SIGTERM)
            cluster.start_host(1)
        time.sleep(1)  # Both processes have registered again.
        result = call_service()
        if result.stdout:
            print(describe_result(result))
            return [f"uid {CALLER_UID} was denied, and gets replies after restart {restart_count}"]
    return []


run_reproduction(run_scenario, __doc__)

#!/usr/bin/python3
"""Q11, Q16: a daemon restart restores the older access list of a process with the 0.5.0 library.

Two processes of uid 1001 serve one service. The older one, of 0.5.0, allows all users, and the
newer one only its owner. Uid 1002 is denied, and calls again after a planned restart of the daemon.
In the control both have the new library. --previous-build-directory names a build of 0.5.0.
"""

import argparse
import os
import shutil
import signal
import sys
import time

from support import describe_result, require, run_reproduction

OWNER_UID = 1001
CALLER_UID = 1002
# It passes the option to the process that run_reproduction starts in the namespaces.
BUILD_VARIABLE = "COFLOW_PREVIOUS_BUILD_DIRECTORY"


def run_scenario(cluster, is_control, suspends_old_process=False):
    services = []
    cluster.directory.chmod(0o755)
    new_path = shutil.copy(cluster.cli_path, cluster.directory / "coflow")
    old_path = shutil.copy(
        new_path if is_control else f"{os.environ[BUILD_VARIABLE]}/bin/coflow",
        cluster.directory / "previous-coflow",
    )
    for cluster.cli_path, flags in ((old_path, ["--allow-all-users"]), (new_path, [])):
        service = cluster.start_cli(1, "serve", "db", *flags, "--", "echo", "rows", user=OWNER_UID)
        require(service.stdout.readline(), "serve did not start")
        services.append(service)

    def call_service():
        arguments = ["gather", "db", "host1", "--owner", OWNER_UID, "-t", "3s"]
        return cluster.run_cli(0, *arguments, user=CALLER_UID)

    result = call_service()
    require("permission_denied" in result.stderr, describe_result(result))
    cluster.stop_host(1, signal.SIGTERM)
    if suspends_old_process:
        services[0].send_signal(signal.SIGSTOP)
    cluster.start_host(1)
    if suspends_old_process:
        time.sleep(2)
        services[0].send_signal(signal.SIGCONT)
    time.sleep(2)  # Both processes have registered again.
    result = call_service()
    print(describe_result(result))
    return [f"uid {CALLER_UID} was denied, and gets a reply after the restart"] * (
        "rows" in result.stdout
    )


parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
parser.add_argument("--previous-build-directory", default="build-release-0.5.0/build")
options, sys.argv[1:] = parser.parse_known_args()
os.environ.setdefault(BUILD_VARIABLE, options.previous_build_directory)
if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)

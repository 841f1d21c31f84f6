#!/usr/bin/python3
"""Q11: an older access list never applies while the newest process has yet to reconnect (K946).

`serve` of 0.5.0 (--previous-build-directory) must fail, and ask for an upgrade. After that upgrade,
the older process of uid 1001 allows all users, and the newer one only its owner. The newer one is
suspended during a planned restart. In the control, it is not.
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


def run_scenario(cluster, is_control):
    cluster.directory.chmod(0o755)
    new_path = shutil.copy(cluster.cli_path, cluster.directory / "coflow")
    old_path = shutil.copy(f"{os.environ[BUILD_VARIABLE]}/bin/coflow", cluster.directory / "old")
    cluster.cli_path = old_path
    service = cluster.start_cli(1, "serve", "db", "--allow-all-users", user=OWNER_UID)
    if service.stdout.readline():
        return ["serve of 0.5.0 has registered"]
    if service.wait(10) == 0 or "upgrade" not in (message := service.stderr.read()):
        return ["serve of 0.5.0 has ended without asking for an upgrade"]
    print(message)

    cluster.cli_path = new_path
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
    if "rows" in result.stdout:
        return [f"uid {CALLER_UID} was denied, and gets a reply"]
    result = cluster.run_cli(0, *arguments, user=OWNER_UID)
    return [f"the owner gets {describe_result(result)}"] * ("rows" not in result.stdout)


parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
parser.add_argument("--previous-build-directory", default="build-release-0.5.0/build")
options, sys.argv[1:] = parser.parse_known_args()
os.environ.setdefault(BUILD_VARIABLE, options.previous_build_directory)
run_reproduction(run_scenario, __doc__)

#!/usr/bin/python3
"""O20: `doctor` exits with 0 while user_quota_share makes the host refuse every Send of its only user.

With storage_quota_bytes at 64 MiB, root sends flows of 4 MiB from host 0 until one is refused.
With --control, user_quota_share is 1.
"""

import subprocess

from support import MIB, Cluster, SetupError, generate_payload, run_scenario


def add_arguments(parser):
    parser.add_argument("--user-quota-share", type=float, default=0.75)


def check_doctor(context):
    share = 1.0 if context.arguments.control else context.arguments.user_quota_share
    settings = [f"storage_quota_bytes = {64 * MIB}", f"user_quota_share = {share}"]
    cluster = Cluster(context, 4, settings)
    cluster.start_hosts()
    try:
        for index in range(20):
            cluster.store_flows(0, 1 + index % 3, [generate_payload(index, 4 * MIB)])
        raise SetupError("no Send was refused")
    except context.coflow.ResourceExhaustedError as error:
        print("Send:", error)
    command = [cluster.cli_path, "doctor", "-s", cluster.get_socket_path(0)]
    doctor = subprocess.run(command, capture_output=True, text=True)
    lines = [line for line in doctor.stdout.splitlines() if "quota" in line]
    print(f"doctor exited with {doctor.returncode}:", *lines, sep="\n")
    if any("refused" in line or "user_quota_share" in line for line in lines):
        return []
    return ["doctor does not report that Sends are refused"]


run_scenario(check_doctor, __doc__, add_arguments)

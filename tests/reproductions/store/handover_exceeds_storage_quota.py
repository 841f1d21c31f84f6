#!/usr/bin/python3
"""R2: a host's second copies stay within storage_quota_bytes.

Four hosts have a storage_quota_bytes of 64 MiB. Hosts 1 and 2 each hold 44 MiB of second copies,
and host 0 drains with another of 44 MiB. With --control, that copy has 2 MiB.
"""

import subprocess

from support import MIB, Cluster, generate_payload, run_scenario

QUOTA_BYTES = 64 * MIB


def check_quota(context):
    cluster = Cluster(context, 4, [f"storage_quota_bytes = {QUOTA_BYTES}"])
    cluster.start_hosts()
    cluster.store_flows(0, 3, [generate_payload(0, (2 if context.arguments.control else 44) * MIB)])
    for sender, receiver in ((1, 2), (2, 1)):
        cluster.store_flows(sender, receiver, [generate_payload(sender, 44 * MIB)])
    command = [cluster.cli_path, "drain", "--timeout", "20s", "-s", cluster.get_socket_path(0)]
    subprocess.run(command, check=False)  # A drain that finds no room may fail.
    held_bytes = max(cluster.get_metrics(host)["held_copy_bytes"] for host in (1, 2))
    share = held_bytes / QUOTA_BYTES
    return [f"the copies of one host take {share:.0%} of its quota"] if share > 1 else []


run_scenario(check_quota, __doc__)

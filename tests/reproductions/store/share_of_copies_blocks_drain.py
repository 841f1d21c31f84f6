#!/usr/bin/python3
"""O1: a drain never ends if one user has its share of second copies on the other hosts.

Four hosts have a storage_quota_bytes of 64 MiB. Host 0 holds one copy of 1 KB for host 3. Hosts 1 and 2
each hold 48 MiB of the same user's copies. With --control, they hold 38 MiB.
"""

import subprocess

from support import MIB, Cluster, generate_payload, run_scenario


def check_drain(context):
    cluster = Cluster(context, 4, [f"storage_quota_bytes = {64 * MIB}"])
    cluster.start_hosts()
    cluster.store_flows(0, 3, [generate_payload(0, 1000)])
    for sender, receiver in ((1, 2), (2, 1)):
        cluster.store_flows(sender, receiver, [generate_payload(sender, 33 * MIB)])
        size = (5 if context.arguments.control else 15) * MIB
        cluster.store_flows(sender, 3, [generate_payload(sender, size)])
    command = [cluster.cli_path, "drain", "--timeout", "40s", "-s", cluster.get_socket_path(0)]
    drain = subprocess.run(command, capture_output=True, text=True)
    return [f"drain exited with {drain.returncode}: {drain.stderr}"] if drain.returncode else []


run_scenario(check_drain, __doc__)

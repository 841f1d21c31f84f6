#!/usr/bin/python3
"""R2: one user takes at most user_quota_share of a host's storage.

Four hosts have a storage_quota_bytes of 64 MiB. Hosts 1 and 2 each hold 44 MiB of one user's second
copies, and host 0 drains with another of 8 MiB. With --control, that copy has 2 MiB.
"""

from support import MIB, Cluster, generate_payload, run_command, run_scenario

QUOTA_BYTES = 64 * MIB


def check_share(context):
    cluster = Cluster(context, 4, [f"storage_quota_bytes = {QUOTA_BYTES}"])
    cluster.start_hosts()
    cluster.store_flows(0, 3, [generate_payload(0, (2 if context.arguments.control else 8) * MIB)])
    for sender, receiver in ((1, 2), (2, 1)):
        cluster.store_flows(sender, receiver, [generate_payload(sender, 44 * MIB)])
    run_command(cluster.cli_path, "drain", "--timeout", "40s", "-s", cluster.get_socket_path(0))
    held_bytes = max(cluster.get_metrics(host)["held_copy_bytes"] for host in (1, 2))
    share = held_bytes / QUOTA_BYTES
    return [f"one user's copies take {share:.0%} of the quota"] if share > 0.75 else []


run_scenario(check_share, __doc__)

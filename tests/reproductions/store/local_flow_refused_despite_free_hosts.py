#!/usr/bin/python3
"""R2: a coflow is refused with "no host takes the second copy" although most hosts have room.

No process fails. With storage_quota_bytes at 8 MiB, nine of 20 hosts hold the user's whole share
of second copies. Each of the other hosts then sends 32 small flows to itself. The search for a
holder ends at its ninth offer, and the last six go to consecutive host ids. With --control, those
nine hosts have room too.
"""

from support import KIB, MIB, Cluster, generate_payload, run_scenario

HOST_COUNT = 20
FULL_HOST_COUNT = 9


def check_local_flows(context):
    cluster = Cluster(context, HOST_COUNT, [f"storage_quota_bytes = {8 * MIB}"])
    cluster.start_hosts()
    payload = generate_payload(0, MIB if context.arguments.control else 6 * MIB - 8 * KIB)
    for host in range(FULL_HOST_COUNT):
        cluster.store_flows(host, (host + 1) % FULL_HOST_COUNT, [payload])
    violations = []
    for host in range(FULL_HOST_COUNT, HOST_COUNT):
        try:
            cluster.store_flows(host, host, [payload[: 16 * KIB]] * 32)
        except context.coflow.CoflowError as error:
            violations.append(f"host {host}: {error!r}")
    return violations


run_scenario(check_local_flows, __doc__)

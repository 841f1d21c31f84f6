#!/usr/bin/python3
"""S3, S5: "damage counts as the failure of that disk until it is found", and not after its repair.

One bit of an unreleased flow is flipped in host 0's log. Read finds the damage, and the flow is
rebuilt from its second copy. 70 s later, with every gauge of O5 at 0, host 1 loses its disk and
host 0 crashes. If host 0 refuses its directory, the script empties it, as the error advises. The
promise holds if both coflows are then readable. --control flips no bit.
"""

import time

import support
from support import KIB, MIB, log_step

FLOW_SIZE = 17 * KIB


def run_scenario(context):
    cluster = support.Cluster(context, 5)
    cluster.start_hosts()
    payloads = [support.generate_payload(1, FLOW_SIZE)]
    other_payloads = [support.generate_payload(2, 2 * MIB)]
    spec = cluster.store_flows(1, 0, payloads)
    filler_spec = cluster.store_flows(1, 0, [support.generate_payload(3, 256 * KIB)])
    other_spec = cluster.store_flows(1, 0, other_payloads)
    time.sleep(2)
    cluster.restart_host(0)  # Empties the payload cache.
    cluster.require_health()
    if not context.arguments.control:
        for path in support.list_segments(cluster.get_data_directory(0)):
            for entry in support.list_payload_entries(path):
                if entry.payload_size == FLOW_SIZE:
                    support.flip_bit(path, entry.payload_offset + 100)
    if failure := cluster.check_read(0, spec, payloads):
        return [f"Read of the damaged flow: {failure}"]
    log_step(f"Read is correct; flows_recovered is {cluster.get_metrics(0)['flows_recovered']}")

    with cluster.connect_client(0) as client:
        client.release(filler_spec)  # The damaged segment becomes eligible for compaction.
    time.sleep(70)
    cluster.require_health()
    log_step(
        f"the gauges are 0; {cluster.get_metrics(0)['write_error_count']} log writes have failed"
    )

    cluster.kill_host(0)
    cluster.replace_disk(1)
    try:
        cluster.start_host(0)
    except support.SetupError:
        log_step(f"host 0 does not start: {cluster.read_log(0).splitlines()[-1]}")
        cluster.replace_disk(0)
    cluster.wait_for_health(15)
    failures = {
        "the repaired coflow": cluster.check_read(0, spec, payloads),
        "an undamaged coflow": cluster.check_read(0, other_spec, other_payloads),
    }
    return [f"{name}: {failure}" for name, failure in failures.items() if failure]


support.run_scenario(run_scenario, __doc__)

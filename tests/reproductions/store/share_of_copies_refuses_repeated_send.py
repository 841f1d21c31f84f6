#!/usr/bin/python3
"""A4, O10: at a user's share of second copies, a planned restart fails Sends that need no new copy.

With storage_quota_bytes at 64 MiB, host 0 sends three flows of 16 MiB. They arrive, and wait for a fourth
flow from host 1. Host 0's daemon restarts, and the coflow completes. With --control, it does not restart.
"""

import time

from support import MIB, Cluster, SetupError, generate_payload, run_scenario, wait_until

SENDER, LEAD, RECEIVERS = 0, 1, (1, 2, 3)


def check_restart(context):
    coflow = context.coflow
    cluster = Cluster(context, 4, [f"storage_quota_bytes = {64 * MIB}"])
    cluster.start_hosts()
    sender, lead = cluster.connect_client(SENDER), cluster.connect_client(LEAD)
    flows = [coflow.ExpectedFlow(0, 2), *(coflow.ExpectedFlow(host, host) for host in RECEIVERS)]
    spec = lead.create_spec(1, flows, timeout=60)
    lead.open(spec, flows)
    handles = [
        sender.send(spec, host, generate_payload(host, 16 * MIB), host) for host in RECEIVERS
    ]
    if not wait_until(lambda: cluster.get_metrics(SENDER)["held_copies"] == 3, 20):
        raise SetupError("host 0 has not written 3 copies within 20 s")
    time.sleep(3)
    if not context.arguments.control:
        cluster.restart_host(SENDER)
    time.sleep(2)
    lead.send(spec, 0, b"payload", 2).wait(70)
    violations = []
    for handle in handles:
        try:
            handle.wait(70)
        except coflow.CoflowError as error:
            violations.append(f"a Send of a complete coflow failed: {error}")
    return violations


run_scenario(check_restart, __doc__)

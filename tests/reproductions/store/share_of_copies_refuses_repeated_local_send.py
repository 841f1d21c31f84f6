#!/usr/bin/python3
"""A4, O10: at a user's share of second copies, a planned restart fails the Send of a local flow.

With storage_quota_bytes at 64 MiB, host 0 sends 1 KB to itself, and then three flows of 16 MiB to other hosts.
They arrive, and wait for a last flow from host 1. Host 0's daemon restarts, and the coflow completes.
With --control, it does not restart.
"""

import time

from support import MIB, Cluster, SetupError, generate_payload, run_scenario, wait_until

SENDER, LEAD, RECEIVERS = 0, 1, (1, 2, 3)
LAST_FLOW_ID = 4


def check_restart(context):
    coflow = context.coflow
    cluster = Cluster(context, 4, [f"storage_quota_bytes = {64 * MIB}"])
    cluster.start_hosts()
    sender, lead = cluster.connect_client(SENDER), cluster.connect_client(LEAD)
    flows = [coflow.ExpectedFlow(host, host) for host in (SENDER, *RECEIVERS)]
    flows.append(coflow.ExpectedFlow(LAST_FLOW_ID, 2))
    spec = lead.create_spec(1, flows, timeout=40)
    lead.open(spec, flows)
    handles = {SENDER: sender.send(spec, SENDER, generate_payload(SENDER, 1000), SENDER)}
    time.sleep(1)
    for host in RECEIVERS:
        handles[host] = sender.send(spec, host, generate_payload(host, 16 * MIB), host)
    if not wait_until(lambda: cluster.get_metrics(SENDER)["held_copy_bytes"] >= 48 * MIB, 20):
        raise SetupError("host 0 has not written 3 copies within 20 s")
    time.sleep(3)
    if not context.arguments.control:
        cluster.restart_host(SENDER)
    time.sleep(2)
    handles[LAST_FLOW_ID] = lead.send(spec, LAST_FLOW_ID, b"payload", 2)
    violations = []
    for flow_id, handle in handles.items():
        try:
            handle.wait(50)
        except coflow.CoflowError as error:
            violations.append(f"the Send of flow {flow_id} failed: {error!r}")
    return violations


run_scenario(check_restart, __doc__)

#!/usr/bin/python3
"""R7, B14: coflows that miss because a job never sends get healthy ones shed, on an idle cluster.

There are 25 coflows of 2 KB a second. With --control, every flow is sent.
"""

import time

from support import run_reproduction

RECEIVER, SENDER, LEAD = 0, 1, 2


def check_shedding(context):
    import coflow

    cluster = context.create_cluster(range(3))
    cluster.start_cluster()
    lead, sender = cluster.connect_client(LEAD), cluster.connect_client(SENDER)
    flows = [coflow.ExpectedFlow(flow_id, RECEIVER) for flow_id in range(2)]
    sends, healthy_specs = [], []
    for index in range(200):
        is_healthy = index % 50 >= 40
        spec = lead.create_spec(index, flows, timeout=0.8)
        lead.open(spec, flows)
        for flow_id in range(2 if is_healthy or context.is_control else 1):
            sends.append(sender.send(spec, flow_id, bytes(1000), RECEIVER))
        if is_healthy:
            healthy_specs.append(spec)
        time.sleep(0.04)
    shed_count = sum(spec.is_shed for spec in healthy_specs)
    return shed_count == 0, f"{shed_count} of {len(healthy_specs)} healthy coflows were shed"


run_reproduction(__doc__, check_shedding)

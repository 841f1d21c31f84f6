#!/usr/bin/python3
"""O4: the loss of one host needs no action.

One of two hosts is killed. After host_loss_timeout, the other sends a flow to itself, which must
complete. --control has three hosts.
"""

import time

from support import Cluster, generate_payload, run_scenario


def check_survivor(context):
    cluster = Cluster(context, 3 if context.arguments.control else 2)
    cluster.start_hosts()
    payloads = [generate_payload(1, 1000)]
    cluster.store_flows(0, 0, payloads)
    cluster.kill_host(1)
    time.sleep(35)
    try:
        cluster.store_flows(0, 0, payloads, timeout=10)
    except (context.coflow.CoflowError, TimeoutError) as error:
        return [f"the survivor's coflow fails with {error!r}"]
    return []


run_scenario(check_survivor, __doc__)

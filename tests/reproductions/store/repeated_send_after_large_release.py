#!/usr/bin/python3
"""S2, S17: an identical attempt succeeds, so a job can repeat its Send before the deadline.

A coflow of 1,025 flows with a timeout of 1 h is complete and released. A Send is repeated after
retry_period. --control has 1,024 flows.
"""

import time

from support import Cluster, run_scenario

RECEIVER, SENDER = 0, 1
PAYLOAD = bytes(8)


def check_repeated_send(context):
    cluster = Cluster(context, 3)
    cluster.start_hosts()
    flow_count = 1024 if context.arguments.control else 1025
    spec = cluster.store_flows(SENDER, RECEIVER, [PAYLOAD] * flow_count, timeout=3600)
    with cluster.connect_client(RECEIVER) as client:
        client.release(spec)
    time.sleep(75)
    with cluster.connect_client(SENDER) as client:
        try:
            client.send(spec, 0, PAYLOAD, RECEIVER).wait(30)
        except context.coflow.CoflowError as error:
            return [f"the repeated Send fails with {error!r}"]
    return []


run_scenario(check_repeated_send, __doc__)

#!/usr/bin/python3
"""B11, R3: idle coflows must not flood a receiver that waits for its election (K918).

900 bulk coflows of 300 flows are open and idle. One host is down, and their receiver restarts with
an empty disk, so it cannot be elected. The promise holds if the cluster then sends under 500
datagrams a second. --control keeps the third host running.
"""

import concurrent.futures
import time

import support
from support import count_sent_datagrams, log_step

RECEIVER, LEAD, THIRD_HOST = 0, 1, 2


def run_scenario(context):
    cluster = support.Cluster(context, 3)
    cluster.start_hosts()
    lead = context.cleanups.enter_context(cluster.connect_client(LEAD))
    flows = [context.coflow.ExpectedFlow(flow_id, RECEIVER) for flow_id in range(300)]

    def open_coflow(coflow_id):
        lead.open(lead.create_spec(coflow_id, flows, timeout=3600), flows)

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(open_coflow, range(1, 901)))
    if not context.arguments.control:
        cluster.kill_host(THIRD_HOST)
    cluster.replace_disk(RECEIVER)
    time.sleep(10)
    initial_count = count_sent_datagrams()
    time.sleep(5)
    rate = (count_sent_datagrams() - initial_count) // 5
    log_step(f"{rate} datagrams a second")
    return [f"idle coflows cause {rate} datagrams a second"] if rate >= 500 else []


support.run_scenario(run_scenario, __doc__)

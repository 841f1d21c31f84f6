#!/usr/bin/python3
"""B5: every coflow ends as complete or missed.

The lead of a coflow with a timeout of 1 s is killed and restarts while the coflow waits for its
flow. With --control, the lead keeps running.
"""

import time

from support import BackgroundCall, run_reproduction

LEAD, OBSERVER = 0, 1


def run_scenario(context):
    cluster = context.create_cluster(range(4))
    cluster.start_cluster()
    lead, observer = map(cluster.connect_client, (LEAD, OBSERVER))
    spec = lead.create_spec(1, [0], timeout=1)
    lead.open(spec, [0])
    if not context.is_control:
        cluster.kill_host(LEAD)
        cluster.start_hosts([LEAD])
        cluster.wait_for_catch_up([LEAD])
    time.sleep(3)
    request = BackgroundCall(observer.get_status, spec)
    request.wait_for_end(20)
    is_missed = not request.error and observer.get_status(spec).status.value == "missed"
    return is_missed, f"GetStatus after the deadline: {request.describe_result()}"


run_reproduction(__doc__, run_scenario)

#!/usr/bin/python3
"""B4, S13: a bulk coflow whose Open has succeeded runs, also across a restart of its lead.

The lead's daemon restarts with SIGTERM between CreateSpec and Open. Open must then either fail or
open the coflow. With --control, the daemon restarts after Open.
"""

import signal

from support import BackgroundCall, run_reproduction

LEAD, SENDER = 0, 1


def restart_lead(cluster):
    cluster.kill_host(LEAD, signal.SIGTERM)
    cluster.start_hosts([LEAD])
    cluster.wait_for_catch_up([LEAD])


def run_scenario(context):
    cluster = context.create_cluster(range(4))
    cluster.start_cluster()
    lead, sender = map(cluster.connect_client, (LEAD, SENDER))
    spec = lead.create_spec(1, [0], timeout=600)
    if not context.is_control:
        restart_lead(cluster)
    opening = BackgroundCall(lead.open, spec, [0])
    opening.wait_for_end(20)
    print(f"Open: {opening.describe_result()}")
    if opening.error:
        return True, "Open reported its failure"
    if context.is_control:
        restart_lead(cluster)
    send = BackgroundCall(sender.send(spec, 0, b"x").wait)
    send.wait_for_end(20)
    print(f"Send: {send.describe_result()}")
    if send.end_time is not None and not send.error:
        return True, "the opened coflow completed"
    return False, "Open succeeded, but the lead has no record of the coflow"


run_reproduction(__doc__, run_scenario)

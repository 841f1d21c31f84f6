#!/usr/bin/python3
"""B8: while its receiver gets no CPU time, an unlisted sender of a query must be demoted.

One receiver gets SIGSTOP. Another sender's flow is too large for the timeout of 340 ms, so the
coflow is demoted at once. The control lists the sender in Open.
"""

import signal
import time

from support import require, run_reproduction

LEAD, FAST_RECEIVER, SLOW_RECEIVER, FIRST_SENDER, SECOND_SENDER = range(5)


def run_scenario(context):
    cluster = context.create_cluster(range(5), ["link_mbps = 20"])
    cluster.start_cluster()
    import coflow

    lead, first, second = map(cluster.connect_client, (LEAD, FIRST_SENDER, SECOND_SENDER))
    flows = [
        coflow.ExpectedFlow(0, FAST_RECEIVER, FIRST_SENDER),
        coflow.ExpectedFlow(1, SLOW_RECEIVER, SECOND_SENDER if context.is_control else None),
    ]
    cluster.processes[SLOW_RECEIVER].send_signal(signal.SIGSTOP)
    try:
        end_time = time.monotonic() + 0.1
        spec = lead.create_spec(1, flows, timeout=0.34)
        lead.open(spec, flows)
        sends = [second.send(spec, 1, bytes(200_000), SLOW_RECEIVER)]
        sends.append(first.send(spec, 0, bytes(2_000_000), FAST_RECEIVER))
        while [report.update.status for report in first.find_coflows()] != ["demoted"]:
            require(time.monotonic() < end_time, "the coflow was not demoted")
            time.sleep(0.002)
        time.sleep(0.21)
        status = second.find_coflows()[0].update.status
    finally:
        cluster.processes[SLOW_RECEIVER].send_signal(signal.SIGCONT)
    return status == "demoted", f"210 ms after one sender's demotion, the other has {status}"


run_reproduction(__doc__, run_scenario)

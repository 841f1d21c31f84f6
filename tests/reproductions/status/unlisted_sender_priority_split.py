#!/usr/bin/python3
"""B8: while its receiver gets no CPU time, an unlisted sender keeps the normal priority.

One receiver gets SIGSTOP. The lead of the pending coflow restarts, and resumes it as demoted. The
control lists the sender in Open.
"""

import signal
import time

from support import require, run_reproduction

LEAD, FAST_RECEIVER, SLOW_RECEIVER, IDLE_RECEIVER, FIRST_SENDER, SECOND_SENDER = range(6)


def run_scenario(context):
    cluster = context.create_cluster(range(6), ["link_mbps = 20"])
    cluster.start_cluster()
    import coflow

    lead, first, second = map(cluster.connect_client, (LEAD, FIRST_SENDER, SECOND_SENDER))
    flows = [
        coflow.ExpectedFlow(0, FAST_RECEIVER, FIRST_SENDER),
        coflow.ExpectedFlow(1, SLOW_RECEIVER, SECOND_SENDER if context.is_control else None),
        coflow.ExpectedFlow(2, IDLE_RECEIVER, FIRST_SENDER),
    ]
    spec = lead.create_spec(1, flows, timeout=120)
    lead.open(spec, flows)
    payload = bytes(24 << 20)
    sends = [first.send(spec, 0, payload, FAST_RECEIVER)]
    sends.append(second.send(spec, 1, payload, SLOW_RECEIVER))
    time.sleep(0.5)
    cluster.processes[SLOW_RECEIVER].send_signal(signal.SIGSTOP)
    try:
        cluster.kill_host(LEAD)
        cluster.start_hosts([LEAD])
        end_time = time.monotonic() + 8
        while first.find_coflows()[0].update.status != "demoted":
            require(time.monotonic() < end_time, "the coflow was not demoted")
            time.sleep(0.01)
        time.sleep(0.5)
        status = second.find_coflows()[0].update.status
    finally:
        cluster.processes[SLOW_RECEIVER].send_signal(signal.SIGCONT)
    return status == "demoted", f"500 ms after one sender's demotion, the other has {status}"


run_reproduction(__doc__, run_scenario)

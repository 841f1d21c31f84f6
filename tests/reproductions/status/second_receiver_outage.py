#!/usr/bin/python3
"""A12: a receiver that is silent for outcome_timeout causes at_risk with unreachable_host.

The receiver is paused for 3.5 s and recovers. Later it is killed for good. The watcher must be told
of that second outage, and GetStatus must not name the receiver while it is healthy. With --control,
there is no first outage.
"""

import signal
import time

from support import WatchRecorder, run_reproduction, wait_until

LEAD, RECEIVER, SENDER = 0, 4, 5
TIMEOUT = 25
NOTICE_TIMEOUT = 10  # Five times the default outcome_timeout.


def run_scenario(context):
    import coflow

    cluster = context.create_cluster(range(6))
    cluster.start_cluster()
    lead, receiver, sender = map(cluster.connect_client, (LEAD, RECEIVER, SENDER))
    flows = [coflow.ExpectedFlow(flow_id, RECEIVER, SENDER) for flow_id in range(2)]
    start_time = time.monotonic()
    spec = lead.create_spec(1, flows, timeout=TIMEOUT)
    watch = WatchRecorder(lead.open_and_watch(spec, flows))
    time.sleep(0.5)
    if not context.is_control:
        cluster.processes[RECEIVER].send_signal(signal.SIGSTOP)
        time.sleep(3.5)
        cluster.processes[RECEIVER].send_signal(signal.SIGCONT)
    sender.send(spec, 0, b"x" * 1000, RECEIVER)
    wait_until(
        lambda: any(report.received_bytes for report in receiver.find_coflows()),
        5,
        "the receiver has flow 0",
    )
    time.sleep(5)
    stale_host = lead.get_status(spec).unreachable_host
    print(f"GetStatus after 5 s with a healthy receiver: unreachable_host={stale_host}")
    kill_time = time.monotonic()
    cluster.kill_host(RECEIVER)
    print(f"the receiver is killed at +{kill_time - start_time:.1f} s")
    watch.wait_for_end(TIMEOUT)
    watch.print_updates("watch", start_time)
    is_notified = any(
        0 < update_time - kill_time < NOTICE_TIMEOUT and update.unreachable_host == RECEIVER
        for update_time, update in watch.updates
    )
    if not is_notified:
        return False, f"the watcher got no update within {NOTICE_TIMEOUT} s of the receiver's loss"
    if stale_host is not None:
        return False, f"GetStatus named the healthy host {stale_host} as unreachable"
    return True, "the watcher was told of the receiver's loss"


run_reproduction(__doc__, run_scenario)

#!/usr/bin/python3
"""A11, B1, B10: if a receiver restarts while a recomputable coflow runs, its flows are sent again.

One of two receivers has verified its flow, and its daemon stops with SIGTERM. The lead reports it as
unreachable. The other receiver then gets its flow, and the first starts again. With --control, it
starts again before the other receiver gets its flow.
"""

import signal
import time

from support import BackgroundCall, WatchRecorder, require, run_reproduction

LEAD, SENDER, STOPPED_RECEIVER, OTHER_RECEIVER = 0, 1, 4, 5


def run_scenario(context):
    import coflow

    cluster = context.create_cluster(range(6))
    cluster.start_cluster()
    lead, sender = map(cluster.connect_client, (LEAD, SENDER))
    flows = [
        coflow.ExpectedFlow(0, STOPPED_RECEIVER, SENDER),
        coflow.ExpectedFlow(1, OTHER_RECEIVER, SENDER),
    ]
    start_time = time.monotonic()
    spec = lead.create_spec(1, flows, timeout=60, recomputable=True)
    watch = WatchRecorder(lead.open_and_watch(spec, flows))
    sender.send(spec, 0, b"a" * 1000, STOPPED_RECEIVER)
    time.sleep(0.5)
    cluster.kill_host(STOPPED_RECEIVER, signal.SIGTERM)
    time.sleep(3)
    if context.is_control:
        cluster.start_hosts([STOPPED_RECEIVER])
    time.sleep(1)
    sender.send(spec, 1, b"b" * 1000, OTHER_RECEIVER)
    time.sleep(1)
    if not context.is_control:
        cluster.start_hosts([STOPPED_RECEIVER])
    require(watch.wait_for_end(70), "the watch did not end")
    watch.print_updates("watch", start_time)
    read = BackgroundCall(cluster.connect_client(STOPPED_RECEIVER).read, spec)
    require(read.wait_for_end(20), "the Read did not end")
    print(f"Read on the restarted receiver: {read.describe_result()}")
    if watch.get_last_status() == "complete" and read.error:
        return False, "the coflow became complete 4 s after a receiver had lost its flow"
    return True, f"the coflow is {watch.get_last_status()}, and the Read agrees"


run_reproduction(__doc__, run_scenario)

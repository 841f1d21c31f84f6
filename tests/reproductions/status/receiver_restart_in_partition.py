#!/usr/bin/python3
"""B9, S17: an unfinished flow resumes after its receiver restarts.

The receiver's daemon restarts while its network is down for 3 s, as after a reboot in which the
switch port comes up after the daemon. The flow needs about 2 s, and 26 s remain after the heal.
The trials end at the first stall. With --control, the daemon restarts after the network has
returned.
"""

import os
import time

from support import BackgroundCall, WatchRecorder, require, run_reproduction

# The sender is not among the seven nearest hosts of the receiver, nor the reverse.
HOST_COUNT, LEAD, RECEIVER, SENDER = 18, 0, 1, 10
TIMEOUT = 30
OUTAGE_SECONDS = 3
RESUMPTION_TIMEOUT = 20


def add_arguments(parser):
    parser.add_argument("--trial-count", type=int, default=8)


def run_trial(context):
    """Returns whether the flow resumed or failed within RESUMPTION_TIMEOUT of the heal."""
    import coflow

    cluster = context.create_cluster(range(HOST_COUNT), ["link_mbps = 100"])
    cluster.start_cluster()
    lead, sender = map(cluster.connect_client, (LEAD, SENDER))
    payload = os.urandom(1 << 20) * 24
    flows = [coflow.ExpectedFlow(0, RECEIVER, SENDER)]
    start_time = time.monotonic()
    spec = lead.create_spec(1, flows, timeout=TIMEOUT)
    watch = WatchRecorder(lead.open_and_watch(spec, flows))
    send = BackgroundCall(sender.send(spec, 0, payload, RECEIVER).wait)
    time.sleep(0.7)
    cluster.isolate_host(RECEIVER)
    cluster.kill_host(RECEIVER)
    require(send.end_time is None, "the Send ended before the fault")
    if not context.is_control:
        cluster.start_hosts([RECEIVER])
    time.sleep(OUTAGE_SECONDS)
    earlier_bytes = cluster.get_metrics(SENDER)["payload_bytes_sent"]
    cluster.heal_partitions()
    if context.is_control:
        cluster.start_hosts([RECEIVER])
    heal_offset = time.monotonic() - start_time
    has_ended = send.wait_for_end(RESUMPTION_TIMEOUT)
    sent_bytes = cluster.get_metrics(SENDER)["payload_bytes_sent"] - earlier_bytes
    print(
        f"healed at +{heal_offset:.1f} s; {sent_bytes} bytes sent since; {send.describe_result()}"
    )
    if not has_ended:
        watch.wait_for_end(TIMEOUT)
        watch.print_updates("watch", start_time)
    cluster.close()
    return has_ended or sent_bytes > 0


def run_scenario(context):
    for trial in range(context.options.trial_count):
        if not run_trial(context):
            return False, (
                f"in trial {trial}, the flow had neither resumed nor failed"
                f" {RESUMPTION_TIMEOUT} s after the heal"
            )
    return True, f"the flow resumed in all {context.options.trial_count} trials"


run_reproduction(__doc__, run_scenario, add_arguments)

#!/usr/bin/python3
"""S13, B9, A4: a restarted lead resumes a bulk coflow.

A receiver is lost, the job moves its flows with MoveReceiver, and the operator removes the lost
host from the cluster file. The lead's daemon then restarts with SIGTERM. With --control, the lost
host stays in the cluster file.
"""

import signal
import time

from support import BackgroundCall, WatchRecorder, run_reproduction

LEAD, SENDER, RECEIVER, SPARE, LOST_RECEIVER = 0, 1, 2, 3, 5
TIMEOUT = 20


def run_scenario(context):
    import coflow

    cluster = context.create_cluster(range(6))
    cluster.start_cluster()
    lead, sender = map(cluster.connect_client, (LEAD, SENDER))
    flows = [
        coflow.ExpectedFlow(0, RECEIVER, SENDER),
        coflow.ExpectedFlow(1, LOST_RECEIVER, SENDER),
        coflow.ExpectedFlow(2, RECEIVER, SENDER),
    ]
    start_time = time.monotonic()
    spec = lead.create_spec(1, flows, timeout=TIMEOUT)
    lead_watch = WatchRecorder(lead.open_and_watch(spec, flows))
    sender_watch = WatchRecorder(sender.watch(spec))
    sends = [BackgroundCall(sender.send(spec, 0, b"a" * 1000, RECEIVER).wait)]
    time.sleep(0.5)
    cluster.kill_host(LOST_RECEIVER)
    lead.move_receiver(spec, LOST_RECEIVER, SPARE)
    sends.append(BackgroundCall(sender.send(spec, 1, b"b" * 1000, SPARE).wait))
    if not context.is_control:
        cluster.set_membership(range(5))
    time.sleep(1)
    cluster.kill_host(LEAD, signal.SIGTERM)
    cluster.start_hosts([LEAD])
    cluster.wait_for_catch_up([LEAD])
    sends.append(BackgroundCall(sender.send(spec, 2, b"c" * 1000, RECEIVER).wait))
    print(f"the last flow was sent at +{time.monotonic() - start_time:.1f} s")
    sender_watch.wait_for_end(TIMEOUT + 10)
    lead_watch.wait_for_end(5)
    lead_watch.print_updates("open_and_watch on the lead", start_time)
    sender_watch.print_updates("watch on the sender", start_time)
    for flow_id, send in enumerate(sends):
        send.wait_for_end(10)
        print(f"  Send of flow {flow_id}: {send.describe_result()}")
    if lead_watch.get_last_status() == sender_watch.get_last_status() == "complete":
        return True, "the coflow resumed and completed"
    return False, f"the lead did not resume the coflow, which is {sender_watch.get_last_status()}"


run_reproduction(__doc__, run_scenario)

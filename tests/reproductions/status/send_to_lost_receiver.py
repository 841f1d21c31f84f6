#!/usr/bin/python3
"""S21, A13, A5, B9: a Send to a lost receiver fails once its coflow is cancelled or moved.

The receiver is killed. The job cancels one coflow. In a second coflow it moves the receiver's flows,
sends them from another host, and the coflow completes. The first Sends must fail with `missed` and
`conflict`. With --control, the receiver keeps running.
"""

import time

from support import BackgroundCall, require, run_reproduction

LEAD, SENDER, OTHER_SENDER, SPARE, RECEIVER = 0, 1, 2, 3, 5
TIMEOUT = 30


def run_scenario(context):
    import coflow

    cluster = context.create_cluster(range(6))
    cluster.start_cluster()
    lead, sender, other_sender = map(cluster.connect_client, (LEAD, SENDER, OTHER_SENDER))
    flows = [coflow.ExpectedFlow(flow_id, RECEIVER) for flow_id in range(2)]
    start_time = time.monotonic()
    cancelled_spec, moved_spec = (lead.create_spec(i, flows, timeout=TIMEOUT) for i in (1, 2))
    sends = []
    for spec in (cancelled_spec, moved_spec):
        lead.open(spec, flows)
        sends.append(BackgroundCall(sender.send(spec, 0, b"a" * 1000, RECEIVER).wait))
    time.sleep(1)
    if not context.is_control:
        cluster.kill_host(RECEIVER)

    require(lead.cancel(cancelled_spec).status.value == "missed", "Cancel did not end coflow 1")
    lead.move_receiver(moved_spec, RECEIVER, SPARE)
    for handle in [other_sender.send(moved_spec, flow.id, b"a" * 1000, SPARE) for flow in flows]:
        handle.wait(10)
    print(f"both coflows had ended at +{time.monotonic() - start_time:.1f} s")
    failures = []
    expected_errors = {"Cancel": coflow.MissedError, "MoveReceiver": coflow.ConflictError}
    for send, (name, expected_error) in zip(sends, expected_errors.items()):
        send.wait_for_end(start_time + TIMEOUT + 15 - time.monotonic())
        end_offset = (send.end_time or time.monotonic()) - start_time
        print(f"Send before {name}, at +{end_offset:.1f} s: {send.describe_result()}")
        if not isinstance(send.error, expected_error):
            failures.append(f"after {name} the Send got no {expected_error.__name__}")
    return not failures, "; ".join(failures) or "both Sends failed with the documented errors"


run_reproduction(__doc__, run_scenario)

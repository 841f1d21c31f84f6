#!/usr/bin/python3
"""A13, S21: MoveReceiver succeeds only once the new receiver knows of the move.

The lead is partitioned from the new receiver, so MoveReceiver fails with `unavailable`. The lead
restarts with SIGTERM, and the job repeats the call until it succeeds and then sends the moved flow.
The partition heals after 3 s. With --control, the lead does not restart.
"""

import signal
import threading
import time

from support import BackgroundCall, require, run_reproduction, wait_until

LEAD, SENDER, OLD_RECEIVER, NEW_RECEIVER = 0, 1, 4, 5


def run_scenario(context):
    import coflow

    cluster = context.create_cluster(range(6))
    cluster.start_cluster()
    lead, sender = map(cluster.connect_client, (LEAD, SENDER))
    flows = [coflow.ExpectedFlow(0, OLD_RECEIVER), coflow.ExpectedFlow(1, NEW_RECEIVER)]
    spec = lead.create_spec(1, flows, timeout=600)
    lead.open(spec, flows)
    sender.send(spec, 1, b"b", NEW_RECEIVER)
    time.sleep(0.5)

    def try_move():
        try:
            lead.move_receiver(spec, OLD_RECEIVER, NEW_RECEIVER)
        except coflow.UnavailableError:
            return False
        return True

    cluster.partition_hosts([LEAD], [NEW_RECEIVER])
    require(not try_move(), "the first MoveReceiver succeeded during the partition")
    if not context.is_control:
        cluster.kill_host(LEAD, signal.SIGTERM)
        cluster.start_hosts([LEAD])
    heal_timer = threading.Timer(3, cluster.heal_partitions)
    heal_timer.start()
    wait_until(try_move, 20, "MoveReceiver succeeds")
    send = BackgroundCall(sender.send(spec, 0, b"a", NEW_RECEIVER).wait)
    require(send.wait_for_end(20), "the Send did not end")
    heal_timer.join()
    print(f"status: {lead.get_status(spec).status.value}")
    return not send.error, f"Send after a successful MoveReceiver: {send.describe_result()}"


run_reproduction(__doc__, run_scenario)

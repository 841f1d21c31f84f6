#!/usr/bin/python3
"""S17, S21: the copy for a lost receiver leaves no room for the same flow after MoveReceiver.

With storage_quota_bytes at 64 MiB, host 0 sends one flow of 30 MiB. Its receiver is lost, host
0's job and daemon restart, and the lead moves the flow. Each Send to the new receiver is refused,
and the coflow misses. With --control, nothing restarts, and the first Send fails with conflict.
"""

import contextlib
import time

from support import MIB, Cluster, generate_payload, log_step, run_scenario

SENDER, LEAD, OLD_RECEIVER, NEW_RECEIVER = range(4)
TIMEOUT = 75


def check_move(context):
    coflow = context.coflow
    cluster = Cluster(context, 5, [f"storage_quota_bytes = {64 * MIB}"])
    cluster.start_hosts()
    sender, lead = cluster.connect_client(SENDER), cluster.connect_client(LEAD)
    payload = generate_payload(0, 30 * MIB)
    flows = [coflow.ExpectedFlow(0, OLD_RECEIVER), coflow.ExpectedFlow(1, LEAD)]
    spec = lead.create_spec(1, flows, timeout=TIMEOUT)
    deadline = time.monotonic() + TIMEOUT
    lead.open(spec, flows)
    first_send = sender.send(spec, 0, payload, OLD_RECEIVER)
    time.sleep(3)
    cluster.kill_host(OLD_RECEIVER)
    if not context.arguments.control:
        sender.close()
        cluster.restart_host(SENDER)
        sender = cluster.connect_client(SENDER)
    lead.move_receiver(spec, OLD_RECEIVER, NEW_RECEIVER)
    if context.arguments.control:
        with contextlib.suppress(coflow.ConflictError):
            first_send.wait(30)
    last_send = lead.send(spec, 1, b"payload", LEAD)
    log_step("sending to the new receiver")
    while True:
        try:
            sender.send(spec, 0, payload, NEW_RECEIVER).wait(TIMEOUT)
            last_send.wait(TIMEOUT)
            log_step("the coflow is complete")
            return []
        except coflow.ResourceExhaustedError as error:
            if time.monotonic() > deadline - 5:
                return [f"each Send to the new receiver was refused: {error}"]
            time.sleep(2)


run_scenario(check_move, __doc__)

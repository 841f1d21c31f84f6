#!/usr/bin/python3
"""R2, R8: one user's unreleased flows fill a sender's table of second copies for all users.

With max_flow_count = 8, which only keeps the scenario small, root completes coflows of one flow
until its Send is refused. Another user then sends one flow. In the control root releases its flows.
"""

import os
import time

from support import require, run_reproduction

SENDER, RECEIVERS = 0, (1, 2)
OTHER_UID = 65534
MAX_COFLOW_COUNT = 100


def transfer_flow(sender, receiver, receiver_id, coflow_id):
    import coflow

    flows = [coflow.ExpectedFlow(0, receiver_id, SENDER)]
    spec = receiver.create_spec(coflow_id, flows, timeout=10)
    receiver.open(spec, flows)
    sender.send(spec, 0, b"payload", receiver_id).wait(20)
    return spec


def run_scenario(context):
    import coflow

    cluster = context.create_cluster(range(3), ["max_flow_count = 8"])
    cluster.start_cluster()
    for directory in (cluster.directory, cluster.directory.parent):
        directory.chmod(0o755)
    clients = [cluster.connect_client(host_id) for host_id in range(3)]
    for coflow_id in range(MAX_COFLOW_COUNT):
        receiver_id = RECEIVERS[coflow_id % 2]
        receiver = clients[receiver_id]
        try:
            spec = transfer_flow(clients[SENDER], receiver, receiver_id, coflow_id)
        except coflow.ResourceExhaustedError:
            break
        if context.is_control:
            receiver.release(spec)
            time.sleep(0.05)
    else:
        require(context.is_control, "no Send of the first user was refused")
    os.seteuid(OTHER_UID)
    try:
        sender, receiver = map(cluster.connect_client, (SENDER, RECEIVERS[0]))
        transfer_flow(sender, receiver, RECEIVERS[0], MAX_COFLOW_COUNT)
    except coflow.ResourceExhaustedError as error:
        return False, f"the other user's first Send was refused: {error}"
    finally:
        os.seteuid(0)
    return True, "the other user's Send succeeded"


run_reproduction(__doc__, run_scenario)

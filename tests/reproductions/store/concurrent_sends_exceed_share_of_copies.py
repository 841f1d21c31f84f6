#!/usr/bin/python3
"""R2: one coflow of one user takes a sender's whole quota of second copies.

With storage_quota_bytes at 64 MiB, root sends 36 flows of 2 MiB from host 0 to three receivers. Another
user then sends 7 bytes from host 0. With --control, each flow is a coflow of its own, and the next starts
when it is complete.
"""

import contextlib
import os

from support import MIB, Cluster, generate_payload, run_scenario

SENDER, OTHER_UID, FLOW_COUNT = 0, 65534, 36


def send_coflow(context, client, coflow_id, receivers):
    flows = [context.coflow.ExpectedFlow(index, host) for index, host in enumerate(receivers)]
    spec = client.create_spec(coflow_id, flows, timeout=10)
    client.open(spec, flows)
    payload = generate_payload(coflow_id, 2 * MIB)
    handles = [client.send(spec, index, payload, host) for index, host in enumerate(receivers)]
    for handle in reversed(handles):
        handle.wait(20)


def check_share(context):
    cluster = Cluster(context, 4, [f"storage_quota_bytes = {64 * MIB}", "link_mbps = 200"])
    cluster.start_hosts()
    context.directory.chmod(0o755)
    receivers = [1 + index % 3 for index in range(FLOW_COUNT)]
    coflows = [[host] for host in receivers] if context.arguments.control else [receivers]
    with contextlib.suppress(context.coflow.ResourceExhaustedError):
        client = cluster.connect_client(SENDER)
        for coflow_id, hosts in enumerate(coflows, 100):
            send_coflow(context, client, coflow_id, hosts)
    mebibytes = cluster.get_metrics(SENDER)["held_copy_bytes"] / MIB
    print(f"root has {mebibytes} MiB of second copies; its share is 48 MiB")
    os.seteuid(OTHER_UID)
    try:
        cluster.store_flows(SENDER, 1, [b"payload"])
    except context.coflow.ResourceExhaustedError as error:
        return [f"the other user's first Send was refused: {error}"]
    finally:
        os.seteuid(0)
    return []


run_scenario(check_share, __doc__)

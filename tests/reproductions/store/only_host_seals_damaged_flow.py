#!/usr/bin/python3
"""S17: a damaged flow of a running coflow is received again on the only host (K921, K934).

The first of two flows has arrived, and its Send still runs. One bit of its blob is flipped. The
daemon restarts as soon as it has found the damage, and the second flow is sent at once. The promise
holds if both Sends succeed within 20 s. --control sends the second flow 8 s later.
"""

import time

import support
from support import MIB

HOST = 0


def run_scenario(context):
    cluster = support.Cluster(context, 1, ["link_mbps = 100", "allow_single_copy = true"])
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 40 * MIB), b"last flow"]
    client = context.cleanups.enter_context(cluster.connect_client(HOST))
    flows = [context.coflow.ExpectedFlow(flow_id, HOST) for flow_id in range(2)]
    spec = client.create_spec(1, flows, timeout=300)
    client.open(spec, flows)
    first_send = client.send(spec, 0, payloads[0], HOST)
    if not support.wait_until(lambda: cluster.get_metrics(HOST)["flows_verified"], 60):
        raise support.SetupError("flow 0 did not arrive within 60 s")
    (blob_path,) = cluster.get_data_directory(HOST).glob("blob-*")
    support.flip_bit(blob_path, 39 * MIB)
    if not support.wait_until(lambda: "or damaged" in cluster.read_log(HOST), 90, 0.005):
        raise support.SetupError("the daemon did not find the damage within 90 s")
    cluster.restart_host(HOST)
    if context.arguments.control:
        time.sleep(8)
    try:
        client.send(spec, 1, payloads[1], HOST).wait(20)
        first_send.wait(20)
    except TimeoutError:
        return [f"after 20 s, the coflow is {client.get_status(spec).status}"]
    failure = cluster.check_read(HOST, spec, payloads)
    return [failure] if failure else []


support.run_scenario(run_scenario, __doc__)

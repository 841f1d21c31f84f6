#!/usr/bin/python3
"""S1, S3, O5: a restart must not forget detected damage in a running coflow (K934).

The first of two flows of a bulk coflow has arrived. One bit of its blob is flipped, and the
scrubber finds the damage. The receiver restarts during the repair, and the second flow completes
the coflow. Once all gauges have been 0 for 10 s, the holder's disk is replaced. The promise holds
if a Read returns both flows. --control completes the coflow before the restart.
"""

import time

import support
from support import MIB, log_step

RECEIVER, HOLDER, LEAD = 0, 1, 2


def run_scenario(context):
    cluster = support.Cluster(context, 4, ["link_mbps = 100"])
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 40 * MIB), b"last flow"]
    lead = context.cleanups.enter_context(cluster.connect_client(LEAD))
    sender = context.cleanups.enter_context(cluster.connect_client(HOLDER))
    flows = [context.coflow.ExpectedFlow(flow_id, RECEIVER) for flow_id in range(2)]
    spec = lead.create_spec(1, flows, timeout=300)
    lead.open(spec, flows)
    first_send = sender.send(spec, 0, payloads[0], RECEIVER)

    def complete_coflow():
        sender.send(spec, 1, payloads[1], RECEIVER).wait(60)
        first_send.wait(60)

    if context.arguments.control:
        complete_coflow()
    if not support.wait_until(lambda: cluster.get_metrics(RECEIVER)["flows_verified"], 60):
        raise support.SetupError("flow 0 did not arrive within 60 s")
    (blob_path,) = cluster.get_data_directory(RECEIVER).glob("blob-*")
    support.flip_bit(blob_path, 39 * MIB)
    if not support.wait_until(lambda: "or damaged" in cluster.read_log(RECEIVER), 90):
        raise support.SetupError("the receiver did not find the damage within 90 s")
    time.sleep(1)
    log_step(f"the receiver has found the damage: {cluster.get_health_gauges()}")
    cluster.restart_host(RECEIVER)
    complete_coflow()
    cluster.require_health()
    time.sleep(10)
    cluster.require_health()
    is_intact = blob_path.read_bytes() == payloads[0]
    log_step(f"{lead.get_status(spec).status}; all gauges are 0; the blob is intact: {is_intact}")
    cluster.replace_disk(HOLDER)
    failure = cluster.check_read(RECEIVER, spec, payloads)
    return [f"one disk was lost while all gauges were 0: {failure}"] if failure else []


support.run_scenario(run_scenario, __doc__)

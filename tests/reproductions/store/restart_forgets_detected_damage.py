#!/usr/bin/python3
"""S3, S5, O5: a restart during the repair of a damaged blob must not abandon that repair.

One bit of a receiver's blob is flipped, and its scrubber finds the damage. The receiver
restarts during the repair. Once all gauges have been 0 for 15 s, the holder's disk is replaced.
The promise holds if a Read returns the flow. --control restarts the receiver after the repair.
"""

import time

import support
from support import MIB, log_step

RECEIVER, HOLDER = 0, 1


def run_scenario(context):
    cluster = support.Cluster(context, 4, ["link_mbps = 100"])
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 40 * MIB)]
    spec = cluster.store_flows(HOLDER, RECEIVER, payloads)
    cluster.require_health()
    (blob_path,) = cluster.get_data_directory(RECEIVER).glob("blob-*")
    support.flip_bit(blob_path, MIB)

    if not support.wait_until(lambda: "or damaged" in cluster.read_log(RECEIVER), 60):
        raise support.SetupError("the receiver did not find the damage within 60 s")
    time.sleep(1)
    log_step(f"the receiver has found the damage: {cluster.get_health_gauges()}")
    if context.arguments.control:
        cluster.require_health()
    cluster.restart_host(RECEIVER)
    cluster.require_health()
    time.sleep(15)
    cluster.require_health()
    log_step(f"all gauges are 0; the blob is intact: {blob_path.read_bytes() == payloads[0]}")
    cluster.replace_disk(HOLDER)
    failure = cluster.check_read(RECEIVER, spec, payloads)
    return [f"one disk was lost while all gauges were 0: {failure}"] if failure else []


support.run_scenario(run_scenario, __doc__)

#!/usr/bin/python3
"""S4, S5: a flow that low space has paused must not block the repair of a damaged flow (K482).

A bulk flow fills its receiver's disk up to the headroom, and is paused. Then one bit flips in a
complete flow of 150 MiB there, whose repair needs no new space. A Read must return it within 60 s.
--control cancels the bulk coflow first.
"""

import shutil
import time

import support
from support import MIB, log_step

RECEIVER, HOLDER, BULK_SENDER = 0, 1, 2


def run_scenario(context):
    cluster = support.Cluster(context, 5)
    disk = cluster.create_disk(RECEIVER, "ext4", 400 * MIB, "-m", "0")
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 150 * MIB)]
    spec = cluster.store_flows(HOLDER, RECEIVER, payloads)
    (blob_path,) = cluster.get_data_directory(RECEIVER).glob("blob-*")

    client = context.cleanups.enter_context(cluster.connect_client(BULK_SENDER))
    flows = [context.coflow.ExpectedFlow(0, RECEIVER)]
    bulk_spec = client.create_spec(100, flows, timeout=3600)
    client.open(bulk_spec, flows)
    client.send(bulk_spec, 0, bytes(500 * MIB), RECEIVER)
    if not support.wait_until(lambda: cluster.get_metrics(RECEIVER)["write_error"], 60):
        raise support.SetupError("the receiver did not report low space")
    time.sleep(3)
    free_bytes = shutil.disk_usage(disk.path).free
    log_step(f"{free_bytes // MIB} MiB free; {cluster.get_metrics(RECEIVER)['write_error']}")
    log_step(f"bulk coflow: {client.get_status(bulk_spec).status}")
    if context.arguments.control:
        client.cancel(bulk_spec)

    support.flip_bit(blob_path, 1000)
    failures = []

    def reads_flow():
        failures.append(cluster.check_read(RECEIVER, spec, payloads))
        return failures[-1] is None

    is_repaired = support.wait_until(reads_flow, 60)
    log_step(f"gauges: {cluster.get_health_gauges()}")
    free_bytes = shutil.disk_usage(disk.path).free
    log_step(f"{free_bytes // MIB} MiB free; {cluster.get_metrics(RECEIVER)['write_error']}")
    copy_counts = [cluster.get_metrics(host)["held_copies"] for host in cluster.daemons]
    log_step(f"held_copies: {copy_counts}")
    return [] if is_repaired else [f"after 60 s: {failures[-1]}"]


support.run_scenario(run_scenario, __doc__)

#!/usr/bin/python3
"""O18: releases must free a full disk if each segment's live records fit in the documented reserve.

docs/disk-format.md#write-failures gives that reserve as 1/16 of the largest segment. Host 0 receives
a burst whose last 400 MiB stay unreleased, of which 3% belongs to a second job. After 25 s without writes, another process
fills the disk. The first job releases its 97%. The promise holds if host 0 completes a new coflow
within 70 s. --control fills the disk right after the burst.
"""

import contextlib
import time

import support
from support import KIB, MIB, log_step


def run_scenario(context):
    cluster = support.Cluster(context, 4)
    disk = cluster.create_disk(0, "ext4", 1200 * MIB, "-m", "0", "-b", "4096")
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 512 * KIB)] * 8

    def describe_log():
        metrics = cluster.get_metrics(0)
        sizes = [
            path.stat().st_size for path in support.list_segments(cluster.get_data_directory(0))
        ]
        return (
            f"{metrics['stored_bytes'] // MIB} MiB unreleased, {sum(sizes) // MIB} MiB of segments, "
            f"largest {max(sizes) // KIB} KiB, last two {[size // KIB for size in sizes[-2:]]} KiB"
        )

    def try_store_coflow():
        with contextlib.suppress(context.coflow.CoflowError):
            return cluster.store_flows(1, 0, payloads[:1], timeout=1.1)

    specs = []
    receiver, sender = cluster.connect_client(0), cluster.connect_client(1)
    for index in range(200):
        handles = []
        for job, flows in enumerate([payloads, [payloads[0][: 128 * KIB]]]):
            spec = receiver.create_spec(1000 + 2 * index + job, range(len(flows)), timeout=10)
            receiver.open(spec, range(len(flows)))
            handles += [sender.send(spec, flow_id, flow) for flow_id, flow in enumerate(flows)]
            if index < 100:
                receiver.release_lazily(spec)
            elif job == 0:
                specs.append(spec)
        for handle in handles:
            handle.wait(30)
    if not context.arguments.control:
        time.sleep(25)
    for _ in range(2):
        support.run_command("sync", "--file-system", disk.path)
        support.fill_disk(disk.path / "ballast")
        try_store_coflow()
    log_step(f"the disk is full: {describe_log()}")

    with cluster.connect_client(0) as client:
        for spec in specs:
            client.release_lazily(spec)
        is_restored = support.wait_until(try_store_coflow, 70, 1)
    if is_restored:
        return []
    return [
        f"no service 70 s after the releases: {describe_log()}",
        cluster.get_metrics(0)["write_error"],
    ]


support.run_scenario(run_scenario, __doc__)

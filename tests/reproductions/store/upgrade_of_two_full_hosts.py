#!/usr/bin/python3
"""O18: two hosts whose disks 0.5.0 (--previous-build-directory) has filled lose nothing.

0.5.0 kept no headroom. Each host sends to the other until its writes fail, and both are upgraded.
Neither can store a vote (K622), so a Read must succeed or name the disk. After 1 MiB is freed on
each, a job reads and releases the flows, and a new coflow must complete. With --control, the build
under test fills the disks.
"""

import itertools
import pathlib
import signal
import time

import support
from support import KIB, MIB, log_step


def add_arguments(parser):
    parser.add_argument("--previous-build-directory", type=pathlib.Path, required=True)


def fill_disks(context, cluster):
    """Returns the (receiver, spec, payloads) of each complete coflow."""
    stored = []
    for size in (256 * KIB, 16 * KIB, *[KIB] * 5):
        time.sleep(1.5)
        payloads = [support.generate_payload(size, size)]
        for receiver in itertools.cycle((0, 1)):
            try:
                spec = cluster.store_flows(1 - receiver, receiver, payloads, timeout=1.1)
            except context.coflow.CoflowError:
                break
            stored.append((receiver, spec, payloads))
    return stored


def run_scenario(context):
    cluster = support.Cluster(context, 2)
    for host in (0, 1):
        cluster.create_disk(host, "ext4", 64 * MIB, "-m", "0", "-b", "4096")
    filler_paths = [cluster.get_data_directory(host).with_name("filler") for host in (0, 1)]
    for path in filler_paths:
        path.write_bytes(bytes(MIB))
    new_build_directory = context.build_directory
    if not context.arguments.control:
        context.build_directory = context.arguments.previous_build_directory.resolve()
    for host in (0, 1):
        cluster.start_host(host)
    time.sleep(2)
    stored = fill_disks(context, cluster)
    if not stored:
        raise support.SetupError("no coflow completed")
    log_step(f"{len(stored)} coflows are complete")
    for host in (0, 1):
        cluster.kill_host(host, signal.SIGTERM)
    context.build_directory = new_build_directory
    for host in (0, 1):
        cluster.start_host(host)
    time.sleep(3)
    failure = cluster.check_read(*stored[0])
    if failure and "cannot write to its disk" not in failure:
        return [f"Read on the full disks: {failure}"]
    for path in filler_paths:
        path.unlink()
    time.sleep(3)

    for receiver, spec, payloads in stored:
        if failure := cluster.check_read(receiver, spec, payloads):
            return [f"Read on host {receiver}: {failure}"]
    try:
        for host in (0, 1):
            specs = [spec for receiver, spec, _ in stored if receiver == host]
            with cluster.connect_client(host) as client:
                for spec in specs:
                    client.release_lazily(spec)
                client.release(specs[-1])
        cluster.wait_for_health(30)
        time.sleep(10)
        cluster.store_flows(1, 0, [support.generate_payload(1, MIB)], timeout=5)
    except context.coflow.CoflowError as error:
        return [f"{type(error).__name__}: {error}"]
    return []


support.run_scenario(run_scenario, __doc__, add_arguments)

#!/usr/bin/python3
"""O10, O12, O18: a rolling upgrade of a healthy cluster must not fill its disks (129e0571).

Four hosts of 0.5.0 store small flows until their disks are about 92% full. None reports an error.
They are upgraded one at a time. The promise holds if the gauges return to 0 after each, and Read
and Release succeed. --control stores the flows with the new release, so each host only restarts.
"""

import concurrent.futures
import itertools
import pathlib
import shutil

import support
from support import KIB, MIB, log_step

HOST_COUNT = 4
MIN_FREE_BYTES = 3000 * KIB


def add_arguments(parser):
    parser.add_argument("--previous-build-directory", type=pathlib.Path, required=True)


def run_scenario(context):
    cluster = support.Cluster(context, HOST_COUNT)
    hosts = range(HOST_COUNT)
    new_build_directory = context.build_directory
    if not context.arguments.control:
        context.build_directory = context.arguments.previous_build_directory.resolve()
    disks = [cluster.create_disk(host, "ext4", 48 * MIB, "-m", "0") for host in hosts]
    cluster.start_hosts()
    payloads = [support.generate_payload(seed, 100) for seed in range(100)]
    receivers, coflows = itertools.cycle(hosts), []

    def get_free_bytes():
        return [shutil.disk_usage(disk.path).free for disk in disks]

    def describe_cluster():
        return f"free bytes {get_free_bytes()}, {cluster.get_health_gauges()}"

    def store_coflows(_thread_index):
        while min(get_free_bytes()) > MIN_FREE_BYTES:
            receiver = next(receivers)
            spec = cluster.store_flows((receiver + 1) % HOST_COUNT, receiver, payloads, timeout=10)
            coflows.append((receiver, spec))

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(store_coflows, range(8)))
    cluster.require_health()
    log_step(f"{len(coflows)} coflows: {describe_cluster()}")

    context.build_directory = new_build_directory
    violations = []
    for host in hosts:
        cluster.restart_host(host)
        if not cluster.wait_for_health(30):
            violations.append(f"30 s after the upgrade of host {host}: {describe_cluster()}")
            break
        log_step(f"host {host} has restarted: {describe_cluster()}")
    for receiver, spec in dict(coflows).items():
        if failure := cluster.check_read(receiver, spec, payloads):
            violations.append(f"Read on host {receiver}: {failure}")
        with cluster.connect_client(receiver) as client:
            try:
                client.release(spec)
            except context.coflow.CoflowError as error:
                violations.append(f"Release on host {receiver}: {error}")
    return violations


support.run_scenario(run_scenario, __doc__, add_arguments)

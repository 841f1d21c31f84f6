#!/usr/bin/python3
"""O5, B4: a receiver that has caught up reports no work until it has loaded its manifests.

The receiver has one unreleased flow, and the records of 50,000 recently released coflows. It restarts
with an empty disk. As soon as the three gauges are 0 on every host, the sender loses its disk.
host_loss_timeout is 2 minutes, so that the sender does not mirror its copy during the catch-up.
With --control, there are no released coflows.
"""

import itertools
import json
import signal
import subprocess
import time

from support import REPAIR_GAUGES, require_condition, run_scenario, wait_until

HOSTS = range(5)
LEAD, SENDER, RECEIVER, OTHER_SENDER = 0, 1, 2, 3
BATCH_SIZE = 100


def add_options(parser):
    parser.add_argument("--released-count", type=int, default=50_000)


def store_coflow_with_high_key(cluster):
    """Manifests load in the order of their keys, which are random and part of a blob's name."""
    for coflow_id in itertools.count(1_000_000):
        spec, payload = cluster.store_coflow(coflow_id, LEAD, SENDER, RECEIVER, 1_100_000)
        if list(cluster.get_path(RECEIVER, "data").glob("blob-f*")):
            return spec, payload
        cluster.get_client(RECEIVER).release(spec)


def store_and_release_coflows(cluster, coflow_count):
    receiver, sender = cluster.get_client(RECEIVER), cluster.get_client(OTHER_SENDER)
    for first_id in range(0, coflow_count, BATCH_SIZE):
        sends = []
        for coflow_id in range(first_id, first_id + BATCH_SIZE):
            spec = receiver.create_spec(coflow_id, [0], timeout=600)
            receiver.open_and_watch(spec, [0])
            sends.append((spec, sender.send(spec, 0, b"payload")))
        for spec, handle in sends:
            handle.wait(30)
            receiver.release_lazily(spec)


def has_zero_gauges(cluster, hosts):
    commands = [cluster.make_command(host, "metrics", "--json") for host in hosts]
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for command in commands]
    samples = [json.loads(process.communicate()[0])["node"] for process in processes]
    return not any(metrics[name] for metrics in samples for name in REPAIR_GAUGES)


def check_gauges(cluster, options):
    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    spec, payload = store_coflow_with_high_key(cluster)
    store_and_release_coflows(cluster, 0 if options.control else options.released_count)
    for attempt in range(8):
        time.sleep(2)
        require_condition(cluster.wait_for_repair(), "the gauges are not 0")
        cluster.stop_host(RECEIVER)
        cluster.erase_data_directory(RECEIVER)
        cluster.start_host(RECEIVER)
        wait_until(lambda: has_zero_gauges(cluster, [RECEIVER]), 60, 0.001)
        require_condition(
            wait_until(lambda: has_zero_gauges(cluster, HOSTS), 60, 0.01),
            "the gauges are not 0 after the receiver's start",
        )
        cluster.processes[SENDER].kill()
        cluster.stop_host(SENDER, signal.SIGKILL)
        cluster.erase_data_directory(SENDER)
        cluster.start_host(SENDER)
        if error := cluster.check_flow(RECEIVER, spec, payload):
            return f"in attempt {attempt}, an acknowledged flow is lost: {error}"
    return None


run_scenario(check_gauges, __doc__, 'host_loss_timeout = "2m"', add_options)

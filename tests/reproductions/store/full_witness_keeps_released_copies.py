#!/usr/bin/python3
"""O18, R3: releases must free a full disk, also if its daemon is down when they happen.

Of two hosts, host 1 sends flows until their second copies fill its disk, which no other process
uses. Its daemon is down while a job releases every coflow on host 0, and then starts again. The job
repeats its releases for 60 s. With --control, the daemon restarts before the releases.
"""

import time

import support
from support import KIB, MIB, log_step


def add_arguments(parser):
    parser.add_argument("--host-count", type=int, default=2)


def fill_disks(context, cluster, senders):
    """Sends flows until each sender's writes fail. Returns the specs."""
    specs = []
    for size in (2 * MIB, 256 * KIB, 16 * KIB, *[KIB] * 20):
        time.sleep(1.5)
        remaining = [host for host in senders if not cluster.get_metrics(host)["is_failing"]]
        if not remaining:
            return specs
        payloads = [support.generate_payload(size, size)]
        for _ in range(400):
            for sender in list(remaining):
                try:
                    specs.append(cluster.store_flows(sender, 0, payloads, timeout=1.1))
                except context.coflow.CoflowError:
                    remaining.remove(sender)
    raise support.SetupError("the senders' disks did not fill")


def run_scenario(context):
    arguments = context.arguments
    cluster = support.Cluster(context, arguments.host_count)
    senders = range(1, arguments.host_count)
    for host in senders:
        cluster.create_disk(host, "ext4", 64 * MIB, "-m", "0", "-b", "4096")
    cluster.start_hosts()
    specs = fill_disks(context, cluster, senders)
    log_step(f"host 0 has {len(specs)} complete coflows, and the other disks are full")

    for host in senders:
        cluster.kill_host(host)
        if arguments.control:
            cluster.start_host(host)
    time.sleep(2)
    with cluster.connect_client(0) as client:
        for spec in specs:
            client.release_lazily(spec)
        time.sleep(2)
        for host in senders:
            if host not in cluster.daemons:
                cluster.start_host(host)
        deadline, last_error = time.monotonic() + 60, None
        while specs and time.monotonic() < deadline:
            try:
                client.release(specs[0])
                specs.pop(0)
            except context.coflow.CoflowError as error:
                last_error = error
    for host in cluster.daemons:
        metrics = cluster.get_metrics(host)
        log_step(f"host {host}: " + str({k: metrics[k] for k in ("held_copies", "is_failing")}))
    return [f"no release succeeded for {len(specs)} coflows: {last_error}"] if specs else []


support.run_scenario(run_scenario, __doc__, add_arguments)

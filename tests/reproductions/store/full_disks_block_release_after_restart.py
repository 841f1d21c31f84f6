#!/usr/bin/python3
"""O18, O10: on full disks, releases must restore service, also after a daemon's restart.

Host 0 has a large disk and receives flows that nobody releases yet. The other hosts send them, and
their second copies fill their own disks, which no other process uses. Host 0 then restarts cleanly,
and a job tries for 60 s to read and release its flows there. --control leaves the restart out.
"""

import collections
import time

import support
from support import KIB, MIB, log_step


def add_arguments(parser):
    parser.add_argument("--host-count", type=int, default=5)
    parser.add_argument("--disk-mib", type=int, default=64)


def fill_disks(context, cluster, senders):
    """Sends flows until each sender's writes fail for good. Returns each (spec, payloads)."""
    stored = []
    for size in (256 * KIB, 16 * KIB, *[KIB] * 20):
        time.sleep(1.5)
        remaining = [host for host in senders if not cluster.get_metrics(host)["is_failing"]]
        if len(remaining) <= 1:
            return stored
        payloads = [support.generate_payload(size, size)]
        for _ in range(400):
            for sender in list(remaining):
                try:
                    stored.append((cluster.store_flows(sender, 0, payloads, timeout=1.1), payloads))
                except context.coflow.CoflowError:
                    remaining.remove(sender)
                    continue
                if cluster.get_metrics(sender)["is_failing"]:
                    remaining.remove(sender)
    raise support.SetupError("the senders' disks did not fill")


def run_scenario(context):
    arguments = context.arguments
    cluster = support.Cluster(context, arguments.host_count)
    senders = range(1, arguments.host_count)
    for host in senders:
        cluster.create_disk(host, "ext4", arguments.disk_mib * MIB, "-m", "0", "-b", "4096")
    cluster.start_hosts()

    def list_failing_hosts():
        return [host for host in sorted(cluster.daemons) if cluster.get_metrics(host)["is_failing"]]

    stored = fill_disks(context, cluster, senders)
    time.sleep(2)
    log_step(f"host 0 has {len(stored)} complete coflows; full disks: {list_failing_hosts()}")
    if failure := cluster.check_read(0, *stored[0]):
        raise support.SetupError(f"Read before the restart: {failure}")
    if not arguments.control:
        cluster.restart_host(0)

    errors = collections.Counter()
    deadline = time.monotonic() + 60
    with cluster.connect_client(0) as client:
        if failure := cluster.check_read(0, *stored[0]):
            errors[f"Read: {failure}"] += 1
        for spec, _ in stored:
            client.release_lazily(spec)
        while stored and time.monotonic() < deadline:
            try:
                client.release(stored[0][0])
                stored.pop(0)
            except context.coflow.CoflowError as error:
                errors[f"Release: {type(error).__name__}: {error}"] += 1
    support.wait_until(lambda: not list_failing_hosts(), 10)
    log_step(f"{len(stored)} coflows are unreleased; full disks: {list_failing_hosts()}")
    return [f"no release succeeded for {len(stored)} coflows", *errors] if stored else []


support.run_scenario(run_scenario, __doc__, add_arguments)

#!/usr/bin/python3
"""O12, B3, B4: an upgrade from 0.6.0, one host at a time, loses no flow and undoes no release.

Jobs store, read and release coflows on all hosts while each is upgraded as docs/operations.md says.
Every second host returns with an empty disk. At the end, each host loses its disk in turn.
--latest-build-directory is a build of 0.6.0. With --control, all hosts run this build from the start.
"""

import concurrent.futures
import itertools
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path

from support import is_quarantined, make_payload, require_condition, run_scenario

JOB_COUNT = 4


def add_options(parser) -> None:
    parser.add_argument("--latest-build-directory", type=Path, required=True)
    parser.add_argument("--host-count", type=int, default=6)


def run_job(cluster, hosts: range, job_id: int, stop_event: threading.Event) -> tuple[list, list]:
    """Returns the acknowledged flows that it has kept, and those that it has released."""
    import coflow

    sampler = random.Random(job_id)
    clients = [coflow.Client(str(cluster.get_path(host, "socket"))) for host in hosts]
    kept, released = [], []
    for coflow_id in itertools.count(job_id, JOB_COUNT):
        if stop_event.wait(0.01):
            break
        lead, sender, receiver = (sampler.choice(hosts) for _ in range(3))
        payload = make_payload(coflow_id, 0, sampler.choice([100, 20_000, 20_000, 1_200_000]))
        flows = [coflow.ExpectedFlow(0, receiver, sender)]
        try:
            spec = clients[lead].create_spec(coflow_id, flows, timeout=sampler.choice([0.9, 3]))
            clients[lead].open(spec, flows)
            clients[sender].send(spec, 0, payload, receiver).wait(30)
            kept.append((receiver, spec, payload))
            if sampler.random() < 0.7:
                flow = kept.pop(sampler.randrange(len(kept)))
                clients[flow[0]].release(flow[1])
                released.append(flow)
        except (coflow.CoflowError, TimeoutError):
            pass  # Nothing was acknowledged.
    for client in clients:
        client.close(0)
    return kept, released


def restart_host(cluster, host: int, erases_disk: bool) -> None:
    cluster.stop_host(host)
    if erases_disk:
        cluster.erase_data_directory(host)
    cluster.start_host(host)
    time.sleep(1)
    cluster.require_repair()


def run_under_load(cluster, hosts: range, operation: Callable[[], None]) -> tuple[list, list]:
    """Returns the flows that the jobs have kept during `operation`, and those they have released."""
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(JOB_COUNT) as executor:
        jobs = [executor.submit(run_job, cluster, hosts, i, stop_event) for i in range(JOB_COUNT)]
        try:
            operation()
        finally:
            stop_event.set()
    kept, released = (sum(lists, []) for lists in zip(*(job.result() for job in jobs)))
    print(f"{len(kept)} flows are kept, and {len(released)} are released")
    require_condition(kept and released, "the jobs stored nothing")
    return kept, released


def check_flows(cluster, hosts: range, kept: list, released: list) -> str | None:
    for host in hosts:
        cluster.get_client(host)
    with concurrent.futures.ThreadPoolExecutor(64) as executor:
        errors = list(executor.map(lambda flow: cluster.check_flow(*flow), kept + released))
    if lost := [error for error in errors[: len(kept)] if error]:
        return f"{len(lost)} acknowledged flows are lost: {lost[0]}"
    if undone_count := sum(not error or is_quarantined(error) for error in errors[len(kept) :]):
        return f"{undone_count} releases are undone"
    return None


def check_upgrade(cluster, options) -> str | None:
    hosts = range(options.host_count)
    first_build = cluster.build_directory if options.control else options.latest_build_directory
    cluster.start_release(first_build, hosts)

    def upgrade_hosts() -> None:
        for host in hosts:
            time.sleep(3)
            cluster.run_command(host, "drain", "--timeout", "1s")
            restart_host(cluster, host, erases_disk=host % 2 == 1)

    kept, released = run_under_load(cluster, hosts, upgrade_hosts)
    for host in hosts:
        restart_host(cluster, host, erases_disk=True)
    return check_flows(cluster, hosts, kept, released)


if __name__ == "__main__":
    run_scenario(check_upgrade, __doc__, add_options=add_options)

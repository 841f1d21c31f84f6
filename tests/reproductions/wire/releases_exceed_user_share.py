#!/usr/bin/python3
"""R2: one user takes at most user_quota_share (0.75) of a receiver's tables.

uid 1001 runs small coflows from hosts 0 and 1 to host 2, one after another, and releases each at the
receiver whatever its outcome. Its coflows are refused from its share on. uid 1002 then runs one coflow
from host 3 to host 2. max_coflow_count is 100 to keep the run short. In the control, uid 1001 releases
only the coflows that completed.
"""

import collections

from support import Cluster, SetupError, receive_result, run_reproduction, wait_until

MAX_COFLOW_COUNT = 100
RECEIVER = 2


def run_coflow(coflow, client, coflow_id):
    flows = [coflow.ExpectedFlow(0, RECEIVER)]
    spec = client.create_spec(coflow_id, flows, timeout=5)
    client.open(spec, flows)
    try:
        client.send(spec, 0, b"x", RECEIVER).wait(20)
    except coflow.MissedError:
        return spec, str(client.get_status(spec).miss_reason)
    return spec, "complete"


def run_heavy_user(coflow, pipe, socket_paths, releases_refused_coflows):
    clients = [coflow.Client(path) for path in socket_paths]
    counts = collections.Counter()
    while counts["refused"] <= counts["complete"] // 2 and counts.total() < 50 * MAX_COFLOW_COUNT:
        spec, outcome = run_coflow(coflow, clients[counts.total() % 2], counts.total())
        counts[outcome] += 1
        if outcome == "complete" or releases_refused_coflows:
            clients[RECEIVER].release(spec)
    return dict(counts)


def run_light_user(coflow, pipe, socket_path):
    return run_coflow(coflow, coflow.Client(socket_path), 1)[1]


def check_promise(arguments):
    with Cluster(arguments.build_directory, 4, f"max_coflow_count = {MAX_COFLOW_COUNT}") as cluster:
        socket_paths = [cluster.get_socket_path(host) for host in range(4)]
        job = cluster.start_job(1001, run_heavy_user, socket_paths, not arguments.control)
        counts = receive_result(job, 100)
        if "refused" not in counts:
            raise SetupError(f"uid 1001 did not reach its share: {counts}")
        # Refused coflows briefly fill another table; see unopened_sends_fill_receiver.py.
        wait_until(
            lambda: cluster.get_metrics(RECEIVER)["node"]["receiving_coflows"] == 0,
            30,
            "an idle receiver",
        )
        outcome = receive_result(cluster.start_job(1002, run_light_user, socket_paths[3]))
    return (
        outcome != "complete",
        f"outcomes of uid 1001: {counts}; the coflow of uid 1002: {outcome}",
    )


if __name__ == "__main__":
    run_reproduction(check_promise, __doc__)

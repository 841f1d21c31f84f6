#!/usr/bin/python3
"""B1, B4, S2: a replaced machine that boots again loses no acknowledged flow.

Host 0 fails, and a daemon with the same id, another address and an empty disk replaces it. While
jobs send to it, the first machine boots and starts its daemon. The operator stops that after 2 s,
and restarts the replacement if it asks for that. A flow whose Send succeeded during the overlap is
then gone. This is a race, so it is repeated. --control restarts only the replacement.
"""

import concurrent.futures
import itertools
import signal
import threading
import time

from support import FIRST_PORT, make_payload, require_condition, run_scenario

HOSTS = range(5)
RECEIVER = 0
REPLACEMENT_PORT = 28000
JOB_COUNT = 4
ROUND_COUNT = 12


def select_machine(cluster, is_replacement: bool) -> None:
    cluster.directory_names[RECEIVER] = "h0-replacement" if is_replacement else "h0"
    cluster.ports[RECEIVER] = REPLACEMENT_PORT if is_replacement else FIRST_PORT


def run_job(client, coflow_ids, stop_event: threading.Event) -> list:
    """Returns the spec and the payload of each Send that has succeeded."""
    import coflow

    sends, acknowledged_flows = [], []
    flows = [coflow.ExpectedFlow(0, RECEIVER)]
    while not stop_event.wait(0.02):
        spec = client.create_spec(next(coflow_ids), flows, timeout=3)
        client.open(spec, flows)
        payload = make_payload(spec.id, 0, 500)
        sends.append((spec, payload, client.send(spec, 0, payload, RECEIVER)))
    for spec, payload, handle in sends:
        try:
            handle.wait(30)
            acknowledged_flows.append((spec, payload))
        except (coflow.CoflowError, TimeoutError):
            pass
    return acknowledged_flows


def run_first_machine(cluster) -> None:
    replacement = cluster.processes[RECEIVER]
    select_machine(cluster, is_replacement=False)
    cluster.start_host(RECEIVER, waits=False)
    duplicate, cluster.processes[RECEIVER] = cluster.processes[RECEIVER], replacement
    select_machine(cluster, is_replacement=True)
    try:
        time.sleep(2)
    finally:
        duplicate.terminate()
        duplicate.wait(60)


def restart_replacement(cluster) -> None:
    cluster.stop_host(RECEIVER)
    cluster.start_host(RECEIVER)
    cluster.require_repair()


def list_read_errors(cluster, flows: list) -> list[str]:
    cluster.get_client(RECEIVER)
    with concurrent.futures.ThreadPoolExecutor(64) as executor:
        errors = executor.map(lambda flow: cluster.check_flow(RECEIVER, *flow), flows)
        return [error for error in errors if error]


def check_flows(cluster, options) -> str | None:
    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    cluster.store_coflow(1, lead=1, sender=1, receiver=RECEIVER)
    cluster.stop_host(RECEIVER, signal.SIGKILL)
    select_machine(cluster, is_replacement=True)
    for host in HOSTS[1:]:
        cluster.reload_host(host, HOSTS)
    cluster.write_cluster_file(RECEIVER, HOSTS)
    cluster.start_host(RECEIVER)
    cluster.require_repair()
    coflow_ids = itertools.count(2)
    for round_index in range(ROUND_COUNT):
        stop_event = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(JOB_COUNT) as executor:
            jobs = [
                executor.submit(run_job, cluster.get_client(host), coflow_ids, stop_event)
                for host in HOSTS[1:]
            ]
            try:
                time.sleep(0.3)
                restart_replacement(cluster) if options.control else run_first_machine(cluster)
            finally:
                stop_event.set()
            time.sleep(4)
            if "another daemon" in cluster.run_command(RECEIVER, "status").stdout:
                restart_replacement(cluster)
        flows = [flow for job in jobs for flow in job.result()]
        require_condition(flows, "no Send succeeded")
        cluster.require_repair()
        if not list_read_errors(cluster, flows):
            continue
        restart_replacement(cluster)  # A catch-up would recover what any witness still has.
        if errors := list_read_errors(cluster, flows):
            return (
                f"in round {round_index}, {len(errors)} of {len(flows)} acknowledged flows are "
                f"lost: {errors[0]}"
            )
    return None


run_scenario(check_flows, __doc__)

#!/usr/bin/python3
"""B4, S3: a paused daemon that resumes erases no flow that its replacement has acknowledged.

Host 0, which has many unreleased coflows, is paused. A daemon with the same id, another address and
an empty disk replaces it, acknowledges flows during its catch-up, and is lost. The first daemon
then resumes while a job sends to it, so the two never run together. It reports "another daemon has
run", and the operator restarts it, as docs/operations.md says. --control kills the paused daemon.
"""

import json
import signal
import time

from support import FIRST_PORT, make_payload, run_scenario

HOSTS = range(5)
RECEIVER, SENDER = 0, 1
REPLACEMENT_PORT = 28000
EARLIER_COFLOW_COUNT = 10_000
BATCH_SIZE = 200
LATER_COFLOW_COUNT = 5


def select_machine(cluster, is_replacement: bool) -> None:
    cluster.directory_names[RECEIVER] = "h0-replacement" if is_replacement else "h0"
    cluster.ports[RECEIVER] = REPLACEMENT_PORT if is_replacement else FIRST_PORT
    cluster.write_cluster_file(RECEIVER, HOSTS)
    for host in HOSTS[1:]:
        cluster.reload_host(host, HOSTS)


def store_flows(cluster, coflow_ids: range) -> list:
    """Returns the spec and the payload of each flow, once every Send has succeeded."""
    import coflow

    client = cluster.get_client(SENDER)
    flows = [coflow.ExpectedFlow(0, RECEIVER, SENDER)]
    acknowledged_flows, handles = [], []
    for coflow_id in coflow_ids:
        spec = client.create_spec(coflow_id, flows, timeout=30)
        client.open(spec, flows)
        payload = make_payload(coflow_id, 0, 100)
        handles.append(client.send(spec, 0, payload, RECEIVER))
        acknowledged_flows.append((spec, payload))
    for handle in handles:
        handle.wait(40)
    return acknowledged_flows


def run_replacement(cluster) -> list:
    select_machine(cluster, is_replacement=True)
    cluster.start_host(RECEIVER)
    first_id = EARLIER_COFLOW_COUNT
    flows = store_flows(cluster, range(first_id, first_id + LATER_COFLOW_COUNT))
    status = json.loads(cluster.run_command(RECEIVER, "status", "--json").stdout)
    cluster.stop_host(RECEIVER, signal.SIGKILL)
    print(f"catching_up of the replacement was {status['node']['catching_up']}")
    select_machine(cluster, is_replacement=False)
    return flows


def send_until_fenced(cluster) -> None:
    import coflow

    client = cluster.get_client(SENDER)
    flows = [coflow.ExpectedFlow(0, RECEIVER, SENDER)]
    for coflow_id in range(2 * EARLIER_COFLOW_COUNT, 2 * EARLIER_COFLOW_COUNT + 3000):
        spec = client.create_spec(coflow_id, flows, timeout=3)
        client.open(spec, flows)
        client.send(spec, 0, b"payload", RECEIVER)
        if "another daemon has run" in cluster.read_log(RECEIVER):
            return
        time.sleep(0.003)


def check_flows(cluster, options) -> str | None:
    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    for first_id in range(0, EARLIER_COFLOW_COUNT, BATCH_SIZE):
        store_flows(cluster, range(first_id, first_id + BATCH_SIZE))
    cluster.require_repair()

    paused_daemon = cluster.processes[RECEIVER]
    paused_daemon.send_signal(signal.SIGSTOP)
    try:
        flows = run_replacement(cluster)
    except BaseException:
        paused_daemon.kill()
        raise
    cluster.processes[RECEIVER] = paused_daemon
    if options.control:
        cluster.stop_host(RECEIVER, signal.SIGKILL)
    else:
        paused_daemon.send_signal(signal.SIGCONT)
        send_until_fenced(cluster)
        time.sleep(5)
        cluster.stop_host(RECEIVER)
    cluster.start_host(RECEIVER)
    cluster.require_repair()
    if errors := [error for flow in flows if (error := cluster.check_flow(RECEIVER, *flow))]:
        return f"{len(errors)} of {len(flows)} acknowledged flows are lost: {errors[0]}"
    return None


run_scenario(check_flows, __doc__)

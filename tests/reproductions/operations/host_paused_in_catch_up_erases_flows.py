#!/usr/bin/python3
"""B4, S3: a daemon that was paused during its catch-up erases no flow of its replacement.

Host 0 restarts while its witnesses are slow, gets the list of a running coflow, and is paused. A
daemon with the same id, another address and an empty disk replaces it, completes that coflow, and
is lost. The first daemon then resumes, so the two never run together. It has not finished its
merge, so it is not fenced, and its claim of the coflow overwrites the replacement's manifest.
--control lets the first daemon catch up before the pause.
"""

import signal
import time

from support import FIRST_PORT, make_payload, require_condition, run_scenario

HOSTS = range(5)
RECEIVER, LEAD = 0, 4
WITNESSES = (1, 2, 3)
REPLACEMENT_PORT = 28000


def select_machine(cluster, is_replacement: bool) -> None:
    cluster.directory_names[RECEIVER] = "h0-replacement" if is_replacement else "h0"
    cluster.ports[RECEIVER] = REPLACEMENT_PORT if is_replacement else FIRST_PORT
    cluster.write_cluster_file(RECEIVER, HOSTS)
    for host in HOSTS[1:]:
        cluster.reload_host(host, HOSTS)


def signal_witnesses(cluster, signal_number: int) -> None:
    for host in WITNESSES:
        cluster.processes[host].send_signal(signal_number)


def check_flow(cluster, options) -> str | None:
    import coflow

    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    cluster.store_coflow(1, LEAD, LEAD, RECEIVER)
    client = cluster.get_client(LEAD)
    flows = [coflow.ExpectedFlow(0, RECEIVER, LEAD)]
    spec = client.create_spec(2, flows, timeout=300)
    client.open(spec, flows)
    payload = make_payload(spec.id, 0, 50_000)

    cluster.stop_host(RECEIVER)
    if not options.control:
        signal_witnesses(cluster, signal.SIGSTOP)
    cluster.start_host(RECEIVER)
    time.sleep(1)
    paused_daemon = cluster.processes[RECEIVER]
    paused_daemon.send_signal(signal.SIGSTOP)
    signal_witnesses(cluster, signal.SIGCONT)
    try:
        select_machine(cluster, is_replacement=True)
        cluster.start_host(RECEIVER)
        cluster.require_repair()
        client.send(spec, 0, payload, RECEIVER).wait(20)
        error = cluster.check_flow(RECEIVER, spec, payload)
        require_condition(error is None, f"the Read on the replacement failed: {error}")
        time.sleep(3)
        cluster.require_repair()
        cluster.stop_host(RECEIVER, signal.SIGKILL)
        select_machine(cluster, is_replacement=False)
    except BaseException:
        paused_daemon.kill()
        raise
    cluster.processes[RECEIVER] = paused_daemon
    paused_daemon.send_signal(signal.SIGCONT)
    time.sleep(8)
    print(f"fenced: {'another daemon has run' in cluster.read_log(RECEIVER)}")
    print(f"the Read before the restart: {cluster.check_flow(RECEIVER, spec, payload) or 'ok'}")
    cluster.stop_host(RECEIVER)
    cluster.start_host(RECEIVER)
    cluster.require_repair()
    if error := cluster.check_flow(RECEIVER, spec, payload):
        return f"the acknowledged flow is lost: {error}"
    return None


run_scenario(check_flow, __doc__)

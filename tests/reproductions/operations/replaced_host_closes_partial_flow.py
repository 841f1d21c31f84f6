#!/usr/bin/python3
"""O5, S3, B4: a replaced host that resumes erases the copy of a flow that it was receiving.

Host 0 is paused in the transfer of a running coflow's 40 MB flow. A daemon with the same id,
another address and an empty disk replaces it, and the coflow completes there. After the deadline,
the first daemon resumes, and the operator stops it after 5 s. When the repair gauges are 0 on every
host, the replacement loses its disk. With --control, the first daemon is killed while it is paused.
"""

import signal
import time

from support import FIRST_PORT, make_payload, require_condition, run_scenario

HOSTS = range(5)
RECEIVER, SENDER = 0, 2
TIMEOUT = 20


def add_options(parser):
    parser.add_argument("--lead", type=int, default=1)
    parser.add_argument(
        "--delay", type=float, default=5, help="seconds from deadline to resumption"
    )


def check_resumed_host(cluster, options):
    import coflow

    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    flows = [coflow.ExpectedFlow(flow_id, RECEIVER, SENDER) for flow_id in range(2)]
    payloads = [make_payload(1, 0, 40_000_000), make_payload(1, 1, 50_000)]
    resume_time = time.monotonic() + TIMEOUT + options.delay
    spec = cluster.get_client(options.lead).create_spec(1, flows, timeout=TIMEOUT)
    cluster.get_client(options.lead).open(spec, flows)
    sends = [cluster.get_client(SENDER).send(spec, 0, payloads[0], RECEIVER)]
    time.sleep(2)
    if client := cluster.clients.pop(RECEIVER, None):
        client.close(0)
    paused_process = cluster.processes.pop(RECEIVER)
    try:
        paused_process.send_signal(signal.SIGSTOP)
        cluster.directory_names[RECEIVER] = "h0-replacement"
        cluster.ports[RECEIVER] = FIRST_PORT + 100
        for host in HOSTS[1:]:
            cluster.reload_host(host, HOSTS)
        cluster.write_cluster_file(RECEIVER, HOSTS)
        cluster.start_host(RECEIVER)
        require_condition(cluster.wait_for_repair(), "the replacement did not catch up")
        cluster.get_client(options.lead).open(spec, flows)
        sends.append(cluster.get_client(SENDER).send(spec, 1, payloads[1], RECEIVER))
        for send in sends:
            send.wait(TIMEOUT)
        error = cluster.check_flow(RECEIVER, spec, payloads[0])
        require_condition(error is None, f"Read at the replacement: {error}")
        time.sleep(max(0, resume_time - time.monotonic()))
        print("both Sends succeeded; held_copies:", cluster.get_nonzero_gauges(("held_copies",)))
        if not options.control:
            paused_process.send_signal(signal.SIGCONT)
        time.sleep(5)
    finally:
        paused_process.kill()
        paused_process.wait()
    time.sleep(35)
    require_condition(cluster.wait_for_repair(), "the repair gauges did not become 0")
    print("the repair gauges are 0; held_copies:", cluster.get_nonzero_gauges(("held_copies",)))

    cluster.stop_host(RECEIVER, signal.SIGKILL)
    cluster.erase_data_directory(RECEIVER)
    cluster.start_host(RECEIVER)
    cluster.wait_for_repair(30)
    error = cluster.check_flow(RECEIVER, spec, payloads[0])
    return error and f"an acknowledged flow is lost: {error}"


SETTINGS = "link_mbps = 100"
run_scenario(check_resumed_host, __doc__, SETTINGS, add_options=add_options)

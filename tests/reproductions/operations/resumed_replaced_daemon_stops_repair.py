#!/usr/bin/env python3
"""S3, S4: while a replaced daemon runs, the flows of its lost replacement get no second copy.

Host 0 is paused, and a daemon with its id, another address and an empty disk replaces it. That
daemon receives a flow, and is then lost with its disk. The first daemon resumes, and refuses stored
coflows. Host 1 has the only copy of the flow, and must mirror it within the repair time.
After 40 s, host 1 loses its disk, and the operator restarts host 0 as its log says.

With --control, the first daemon stays paused until that restart.
"""

import signal
import time

from operator_procedures import get_history, log_step, start_cluster, write_cluster_files
from support import require_condition, run_scenario

HOSTS = range(6)
RECEIVER, SENDER = 0, 1
REPLACEMENT_PORT = 28000
TIME_BETWEEN_LOSSES_S = 40


def reload_other_hosts(cluster) -> None:
    write_cluster_files(cluster, HOSTS, HOSTS)
    for host in HOSTS[1:]:
        cluster.reload_host(host)


def store_on_lost_replacement(cluster) -> tuple:
    """Returns the spec and the payload of a flow that the first daemon has never had."""
    cluster.directory_names[RECEIVER] = "h0-replacement"
    cluster.ports[RECEIVER] = REPLACEMENT_PORT
    reload_other_hosts(cluster)
    cluster.start_host(RECEIVER)
    cluster.require_repair()
    flow = cluster.store_coflow(2, SENDER, SENDER, RECEIVER)
    cluster.require_repair()
    cluster.stop_host(RECEIVER, signal.SIGKILL)
    cluster.erase_data_directory(RECEIVER)
    del cluster.directory_names[RECEIVER], cluster.ports[RECEIVER]
    reload_other_hosts(cluster)
    return flow


def log_copy_counts(cluster) -> None:
    for name in ("held_copies", "unrepaired_flows"):
        log_step(name, {host: cluster.get_metrics(host)[name] for host in HOSTS[1:]})


def check_repair(cluster, options) -> str | None:
    start_cluster(cluster, HOSTS)
    first_daemon = cluster.processes.pop(RECEIVER)
    try:
        first_daemon.send_signal(signal.SIGSTOP)
        flow = store_on_lost_replacement(cluster)
        log_step("the replacement is lost")
        time.sleep(options.resume_delay)
        if not options.control:
            first_daemon.send_signal(signal.SIGCONT)
        time.sleep(TIME_BETWEEN_LOSSES_S)
        if not options.control:
            state = get_history(cluster, RECEIVER)["state"]
            require_condition(state == "fenced", f"the first daemon has the state {state}")
        log_copy_counts(cluster)
        cluster.stop_host(SENDER, signal.SIGKILL)
        cluster.erase_data_directory(SENDER)
        cluster.start_host(SENDER)
    finally:
        first_daemon.kill()
        first_daemon.wait()
    cluster.start_host(RECEIVER)
    cluster.require_repair()
    error = cluster.check_flow(RECEIVER, *flow)
    return error and f"with {TIME_BETWEEN_LOSSES_S} s between two disk losses, Read gives {error}"


run_scenario(
    check_repair,
    __doc__,
    add_options=lambda parser: parser.add_argument(
        "--resume-delay", type=float, default=0, help="seconds between the loss and the resumption"
    ),
)

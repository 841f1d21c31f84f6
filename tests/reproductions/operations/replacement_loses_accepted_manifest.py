#!/usr/bin/python3
"""B1, B4: a restarted lead must accept no manifest that a replacement has discarded (K914).

As restarted_lead_counts_replaced_daemon, and no job sends another attempt. With --trigger size,
the coflow has 5,000 flows instead of 2. With --trigger lead, the lead is down from the
success until after the deadline. --control leaves the trigger out.
"""

import signal
import time

from restarted_lead_counts_replaced_daemon import (
    LEAD,
    OTHER_RECEIVER,
    RECEIVER,
    SENDER,
    select_machine,
)
from support import make_payload, run_scenario

SECOND_SENDER = 3
# The restarted lead needs a majority of its voters, without two paused hosts and a replaced one.
HOSTS = range(9)


def add_options(parser) -> None:
    parser.add_argument("--trigger", choices=("size", "lead"), default="size")


def check_flow(cluster, options, hosts: range = HOSTS) -> str | None:
    import coflow

    trigger = None if options.control else options.trigger
    cluster.start_hosts(hosts)
    cluster.require_repair()
    flow_ids = range(2, 5000 if trigger == "size" else 2)
    flows = [coflow.ExpectedFlow(0, RECEIVER, SENDER), coflow.ExpectedFlow(1, OTHER_RECEIVER, LEAD)]
    flows += [coflow.ExpectedFlow(flow_id, RECEIVER, SECOND_SENDER) for flow_id in flow_ids]
    timeout = 14 if options.trigger == "lead" else 300
    spec = cluster.get_client(LEAD).create_spec(1, flows, timeout=timeout)
    cluster.get_client(LEAD).open(spec, flows)
    payload = make_payload(spec.id, 0, 50_000)
    cluster.get_client(SENDER).send(spec, 0, payload, RECEIVER)
    for flow_id in flow_ids:
        cluster.get_client(SECOND_SENDER).send(spec, flow_id, payload[:100], RECEIVER)
    time.sleep(2)
    paused_hosts = [SENDER, SECOND_SENDER]
    first_daemon = cluster.processes[RECEIVER]
    try:
        for host in (RECEIVER, *paused_hosts):
            cluster.processes[host].send_signal(signal.SIGSTOP)
        select_machine(cluster, is_replacement=True, hosts=hosts)
        cluster.start_host(RECEIVER)
        time.sleep(2)
        cluster.processes[RECEIVER].send_signal(signal.SIGSTOP)
        cluster.stop_host(LEAD, signal.SIGKILL)
        cluster.start_host(LEAD)
        first_daemon.send_signal(signal.SIGCONT)
        cluster.get_client(LEAD).send(spec, 1, payload, OTHER_RECEIVER)
        time.sleep(4)
    finally:
        first_daemon.kill()
    try:
        was_complete = cluster.get_client(LEAD).get_status(spec).status.value == "complete"
    except coflow.UnavailableError:
        if hosts == HOSTS:
            raise
        was_complete = False
    print("complete while the replacement is paused:", was_complete)
    if trigger == "lead":
        cluster.stop_host(LEAD, signal.SIGKILL)
    for host in (RECEIVER, *paused_hosts):
        cluster.processes[host].send_signal(signal.SIGCONT)
    time.sleep(16 if options.trigger == "lead" else 4)
    if trigger == "lead":
        cluster.start_host(LEAD)
        time.sleep(4)
    cluster.stop_host(RECEIVER)
    cluster.start_host(RECEIVER)
    time.sleep(4)
    status = cluster.get_client(LEAD).get_status(spec).status.value
    if status == "missed" and options.trigger == "lead" and not was_complete:
        return None  # Nothing was acknowledged.
    if status != "complete":
        return f"the coflow is {status}"
    if error := cluster.check_flow(RECEIVER, spec, payload):
        return f"the flow of a complete coflow is lost: {error}"
    return None


if __name__ == "__main__":
    run_scenario(check_flow, __doc__, add_options=add_options)

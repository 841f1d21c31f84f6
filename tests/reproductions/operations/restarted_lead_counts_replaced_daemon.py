#!/usr/bin/python3
"""K914: a restarted lead counts the manifest of a daemon that another has replaced.

Host 0 seals its flow and is paused. Its replacement gets the list while the sender is paused, and
is paused too. The lead restarts, the first daemon resumes, and the coflow completes. Only the
replacement then runs. With --control, the lead does not restart.
"""

import signal
import time

from support import FIRST_PORT, make_payload, require_condition, run_scenario

HOSTS = range(6)
RECEIVER, OTHER_RECEIVER, LEAD, SENDER = 0, 1, 4, 5
REPLACEMENT_PORT = 28000


def select_machine(cluster, is_replacement: bool, hosts: range = HOSTS) -> None:
    cluster.directory_names[RECEIVER] = "h0-replacement" if is_replacement else "h0"
    cluster.ports[RECEIVER] = REPLACEMENT_PORT if is_replacement else FIRST_PORT
    cluster.write_cluster_file(RECEIVER, hosts)


def check_flow(cluster, options, sends_other_attempt: bool = False) -> str | None:
    import coflow

    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    flows = [coflow.ExpectedFlow(0, RECEIVER, SENDER), coflow.ExpectedFlow(1, OTHER_RECEIVER, LEAD)]
    spec = cluster.get_client(LEAD).create_spec(1, flows, timeout=300)
    cluster.get_client(LEAD).open(spec, flows)
    payload = make_payload(spec.id, 0, 50_000)
    first_send = cluster.get_client(SENDER).send(spec, 0, payload, RECEIVER)
    time.sleep(2)
    daemons = [cluster.processes[RECEIVER], cluster.processes[SENDER]]
    try:
        for daemon in daemons:
            daemon.send_signal(signal.SIGSTOP)
        select_machine(cluster, is_replacement=True)
        cluster.start_host(RECEIVER)
        daemons.append(cluster.processes[RECEIVER])
        if sends_other_attempt:
            cluster.get_client(LEAD).send(spec, 0, payload[1:], RECEIVER)
        time.sleep(2)
        daemons[2].send_signal(signal.SIGSTOP)
        if not options.control:
            cluster.stop_host(LEAD, signal.SIGKILL)
            cluster.start_host(LEAD)
        daemons[0].send_signal(signal.SIGCONT)
        cluster.get_client(LEAD).send(spec, 1, payload, OTHER_RECEIVER)
        time.sleep(4)
    finally:
        daemons[0].kill()
        for daemon in daemons[:0:-1]:
            daemon.send_signal(signal.SIGCONT)
            time.sleep(4)
    cluster.stop_host(RECEIVER)
    cluster.start_host(RECEIVER)
    time.sleep(4)
    status = cluster.get_client(LEAD).get_status(spec).status.value
    require_condition(status == "complete", f"the coflow is {status}")
    attempts = {SENDER: payload, LEAD: payload[1:]} if sends_other_attempt else {SENDER: payload}
    # The Reads come first, because a repeated Send supplies the bytes again.
    errors = {host: cluster.check_flow(RECEIVER, spec, data) for host, data in attempts.items()}
    if all(errors.values()):
        return f"the flow of a complete coflow is lost: {errors[SENDER]}"
    try:
        first_send.wait(30)
    except coflow.ConflictError:
        return None if errors[SENDER] else "the Send of the delivered attempt has a conflict"
    if errors[SENDER]:
        return f"the acknowledged attempt is not delivered: {errors[SENDER]}"
    return None


if __name__ == "__main__":
    run_scenario(check_flow, __doc__)

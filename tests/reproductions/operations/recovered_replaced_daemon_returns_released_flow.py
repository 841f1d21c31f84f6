#!/usr/bin/python3
"""K1232: after `coflow recover`, a replaced daemon returns no flow that its replacement has released.

Host 0 is paused, and one spare is stopped. A daemon with the same id, another address and an empty
disk replaces host 0, and a job releases the flow there. That daemon and the three witnesses are then
lost for good. The spare starts, and the first daemon resumes. Its Read asks for `coflow recover`,
which the operator runs without --assume-current. The flow must then be quarantined.
--control omits the replacement and passes --assume-current, and the Read must then return the flow.
"""

import json
import signal
import time

from support import is_quarantined, require_condition, run_scenario

HOSTS = range(5)
RECEIVER = 0
REPLACEMENT_PORT = 28000


def release_on_replacement(cluster, spec, running_hosts: list[int]) -> None:
    cluster.directory_names[RECEIVER] = "h0-replacement"
    cluster.ports[RECEIVER] = REPLACEMENT_PORT
    cluster.write_cluster_file(RECEIVER, HOSTS)
    for host in running_hosts:
        cluster.reload_host(host, HOSTS)
    cluster.start_host(RECEIVER)
    cluster.get_client(RECEIVER).release(spec)
    cluster.stop_host(RECEIVER, signal.SIGKILL)
    del cluster.directory_names[RECEIVER], cluster.ports[RECEIVER]


def check_read(cluster, options) -> str | None:
    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    history = json.loads(cluster.run_command(RECEIVER, "metrics", "--json").stdout)["history"]
    witnesses, (spare,) = history["witnesses"], history["spares"]
    spec, payload = cluster.store_coflow(1, RECEIVER, witnesses[0], RECEIVER)
    cluster.require_repair()
    first_daemon, first_client = cluster.processes[RECEIVER], cluster.clients.pop(RECEIVER)
    try:
        first_daemon.send_signal(signal.SIGSTOP)
        cluster.stop_host(spare, signal.SIGKILL)
        if not options.control:
            release_on_replacement(cluster, spec, witnesses)
        for host in witnesses:
            cluster.stop_host(host, signal.SIGKILL)
        cluster.start_host(spare)
        time.sleep(0.5)  # The read lease of 250 ms expires.
        cluster.processes[RECEIVER], cluster.clients[RECEIVER] = first_daemon, first_client
        first_daemon.send_signal(signal.SIGCONT)
        error = cluster.check_flow(RECEIVER, spec, payload)
        print("Read before the recovery:", error or "delivered")
        require_condition("coflow recover" in (error or ""), "the Read names no remedy")
        cluster.settings = f"removed_host_ids = {witnesses}"
        for host in (RECEIVER, spare):
            cluster.reload_host(host, (RECEIVER, spare))
        flags = ["--assume-current"] if options.control else []
        recovery = cluster.run_recover(RECEIVER, *flags)
        print("recover:", recovery.stdout + recovery.stderr)
        if recovery.returncode != 0:
            require_condition("restart it" in recovery.stderr, "the refusal names no remedy")
            cluster.restart_host(RECEIVER)
            cluster.recover_hosts(hosts=[RECEIVER])
        error = cluster.check_flow(RECEIVER, spec, payload)
    finally:
        first_daemon.kill()
    print("Read:", error or "delivered")
    if options.control:
        return error
    return None if is_quarantined(error) else error or "the released flow is delivered"


run_scenario(check_read, __doc__)

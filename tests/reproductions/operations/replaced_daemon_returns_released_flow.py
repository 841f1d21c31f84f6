#!/usr/bin/python3
"""B3: a daemon that another has replaced returns no flow that its replacement has released (K1010).

Host 0 is paused. A daemon with the same id, another address and an empty disk replaces it, and a job
releases the flow there. The first daemon then resumes, and another job reads the flow from it.
--control omits the replacement, and the Read must then return the flow.
"""

import concurrent.futures
import re
import signal
import subprocess
import time

from support import FIRST_PORT, run_scenario

HOSTS = range(5)
RECEIVER, SENDER = 0, 1
REPLACEMENT_PORT = 28000


def release_on_replacement(cluster, spec) -> None:
    cluster.directory_names[RECEIVER] = "h0-replacement"
    cluster.ports[RECEIVER] = REPLACEMENT_PORT
    cluster.write_cluster_file(RECEIVER, HOSTS)
    for host in HOSTS[1:]:
        cluster.reload_host(host, HOSTS)
    cluster.start_host(RECEIVER)
    cluster.get_client(RECEIVER).release(spec)
    cluster.stop_host(RECEIVER, signal.SIGKILL)


def check_read(cluster, options, is_isolated: bool = False) -> str | None:
    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    spec, payload = cluster.store_coflow(1, RECEIVER, SENDER, RECEIVER)
    first_daemon, first_client = cluster.processes[RECEIVER], cluster.clients.pop(RECEIVER)
    try:
        first_daemon.send_signal(signal.SIGSTOP)
        if not options.control:
            release_on_replacement(cluster, spec)
        if is_isolated:
            rules = "add table ip faults; add chain ip faults input { type filter hook input "
            rules += f"priority 0; }}; add rule ip faults input udp dport {FIRST_PORT} drop"
            subprocess.run(["nft", rules], check=True)
        cluster.clients[RECEIVER] = first_client
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            read = executor.submit(cluster.check_flow, RECEIVER, spec, payload)
            time.sleep(0.5)
            first_daemon.send_signal(signal.SIGCONT)
            error = read.result()
        if is_isolated:
            print("Read in the partition:", error or "delivered")
            if not re.match("UnavailableError.* does not respond.*coflow recover", error or ""):
                return f"the isolated daemon answers: {error or 'the flow'}"
            subprocess.run(["nft", "delete table ip faults"], check=True)
            error = cluster.check_flow(RECEIVER, spec, payload)
    finally:
        first_daemon.kill()
    print("Read:", error or "delivered")
    if options.control:
        return error
    return None if error else "the replaced daemon returns the released flow"


if __name__ == "__main__":
    run_scenario(check_read, __doc__)

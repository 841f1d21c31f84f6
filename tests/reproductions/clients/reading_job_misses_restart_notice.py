#!/usr/bin/python3
"""O10, Q14: gathers wait through a planned restart, also if their client reads stored flows.

Four threads of a job read a coflow of 50 MB repeatedly. The same client starts 50 gathers a second,
which take a millisecond of a timeout of 5 s. Its daemon gets SIGTERM and is restarted at once. No
process is suspended. The control has no reading thread.
"""

import signal
import threading
import time

import support

FLOW_IDS = range(100)


def run_scenario(cluster, is_control):
    client, *servers = [cluster.connect_client(host) for host in range(3)]
    for server in servers:
        server.serve("search", lambda request: request.payload)
    spec = client.create_spec(1, FLOW_IDS, timeout=30)
    client.open(spec, FLOW_IDS)
    for send in [servers[0].send(spec, flow_id, bytes(500_000)) for flow_id in FLOW_IDS]:
        send.wait()
    gathers, stopped = [], threading.Event()

    def start_gathers():
        while not stopped.wait(0.02):
            gathers.append(client.gather("search", [[1, 2]], b"query", timeout=5))

    def read_flows():
        while not stopped.is_set():
            client.read(spec)

    targets = [start_gathers] + [read_flows] * (0 if is_control else 4)
    threads = [threading.Thread(target=target) for target in targets]
    for thread in threads:
        thread.start()
    for _ in range(2):
        time.sleep(1)
        cluster.stop_host(0, signal.SIGTERM)
        cluster.start_host(0)
    stopped.set()
    for thread in threads:
        thread.join()
    updates = [gather.wait() for gather in gathers]
    reasons = [str(update.miss_reason) for update in updates if update.status != "complete"]
    return [f"{len(reasons)} of {len(gathers)} gathers missed: {set(reasons)}"] if reasons else []


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)

#!/usr/bin/python3
"""O11, Q13: on SIGTERM a daemon answers its running calls, waiting for up to 10 s.

A handler works for 6 s of a timeout of 14 s. It then reads a small stored flow or, in a second
round, runs a gather of a millisecond without `parent`. The shard has one replica. The handler's
daemon gets SIGTERM when the handler starts, and is restarted at once. In the control the handler
does the same before its 6 s.
"""

import functools
import queue
import signal
import time

import support

REPLICAS = [1]
WORK_SECONDS = 6


def run_scenario(cluster, is_control):
    clients = [cluster.connect_client(host) for host in range(3)]
    clients[0].serve("lookup", lambda request: b"value")
    started_hosts = queue.Queue()

    def handle_request(host, spec, request):
        started_hosts.put(host)
        time.sleep(1 if is_control else WORK_SECONDS)
        if request.payload == b"read":
            clients[host].read(spec)
        else:
            clients[host].gather("lookup", [[0]], timeout=10).wait()
        time.sleep(WORK_SECONDS - 1 if is_control else 0)
        return b"reply"

    for host in REPLICAS:
        spec = clients[host].create_spec(host, [0], timeout=30)
        clients[host].open(spec, [0])
        clients[0].send(spec, 0, b"table").wait(30)
        clients[host].serve("search", functools.partial(handle_request, host, spec), thread_count=4)
    violations = []
    for operation in ("read", "gather"):
        started_hosts = queue.Queue()
        gather = clients[0].gather("search", [REPLICAS], operation.encode(), timeout=14)
        host = started_hosts.get(timeout=5)
        start_time = time.monotonic()
        cluster.stop_host(host, signal.SIGTERM)
        stop_time = time.monotonic() - start_time
        cluster.start_host(host)
        if (update := gather.wait()).status != "complete":
            violations.append(
                f"with a {operation} in the handler, the stop took {stop_time:.1f} s "
                f"and the caller's gather missed with {update.miss_reason}"
            )
        time.sleep(3)
    return violations


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)

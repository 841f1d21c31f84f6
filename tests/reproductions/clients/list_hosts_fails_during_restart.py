#!/usr/bin/python3
"""A21, A22, Y1: a connected client repeats its requests across a restart of the daemon.

`list_hosts` is called during a planned restart of 1 s. The control calls `find_coflows`.
"""

import concurrent.futures
import signal
import time

from support import run_reproduction


def run_scenario(cluster, is_control):
    with cluster.connect_client(0) as client, concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.stop_host(0, signal.SIGTERM)
        future = executor.submit(client.find_coflows if is_control else client.list_hosts)
        time.sleep(1)
        cluster.start_host(0)
        error = future.exception(40)
    return [f"the call raised {error!r}"] if error else []


run_reproduction(run_scenario, __doc__)

#!/usr/bin/python3
"""R4, R5: a host that is both a shard and a lead exceeds memory_quota_bytes.

Calls wait for the suspended server of host 1 while that host gathers large replies. The control
leaves the gather out.
"""

import signal
import time

import support

QUOTA_MIB = 64
# For the allocator and the tables of calls.
OVERHEAD_MIB = 40


def wait_for_gather(client, request):
    client.gather(support.SERVICE, 4 * list(range(2, 10)), request, timeout=30).wait()


def check_promise(arguments, run_gather=wait_for_gather):
    settings = f'memory_quota_bytes = "{QUOTA_MIB} MiB"'
    with support.Cluster(arguments.build_directory, 10, settings) as cluster:
        for host in range(2, 10):
            cluster.start_server(host)
        cluster.start_server(1).send_signal(signal.SIGSTOP)
        initial_mib = support.read_memory_mib(cluster.daemons[1])
        caller, request = cluster.connect(0), support.make_request(100_000)
        gathers = []
        for _ in range(600):
            gathers.append(caller.gather(support.SERVICE, [1], request, timeout=55))
            time.sleep(0.003)
        if not arguments.control:
            lead, request = cluster.connect(1), support.make_request(size=8_000_000)
            run_gather(lead, request)
        growth_mib = support.read_memory_mib(cluster.daemons[1]) - initial_mib
        message = f"the daemon grew by {growth_mib} MiB with a quota of {QUOTA_MIB} MiB"
        return growth_mib > QUOTA_MIB + OVERHEAD_MIB, message


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)

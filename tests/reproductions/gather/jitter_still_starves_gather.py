#!/usr/bin/python3
"""B14: with 2 ms of jitter, an idle port still demotes its only gather and starves it.

One caller runs one gather at a time on shaped links of 1 Gbps. Every sixth has 8 MB of replies, which
take 70 ms of the port, and a timeout of 1 s. The control has a fixed delay of 3 ms in place of a delay
of 1 to 3 ms.
"""

import statistics
import time

import support

TIMEOUT = 1
DURATION = 60
HOSTS = [1, 2, 3, 4]


def check_promise(arguments):
    delay = 'delay = "3ms"' if arguments.control else 'delay = "1ms"\njitter = "2ms"'
    settings = f"link_mbps = 1000\n[shaping]\nenabled = true\n{delay}"
    with support.Cluster(arguments.build_directory, 5, settings) as cluster:
        for host in HOSTS:
            cluster.start_server(host)
        client = cluster.connect(0)
        small_request = support.make_request(size=5000)
        large_request = support.make_request(size=140_000)
        end_time = time.monotonic() + DURATION
        durations, miss_count = [], 0
        while time.monotonic() < end_time:
            for _ in range(5):
                client.gather(support.SERVICE, HOSTS, small_request, timeout=TIMEOUT).wait()
            start_time = time.monotonic()
            gather = client.gather(support.SERVICE, HOSTS * 15, large_request, timeout=TIMEOUT)
            miss_count += gather.wait().status != "complete"
            durations.append(time.monotonic() - start_time)
        return miss_count > 0, (
            f"{miss_count} of {len(durations)} large gathers missed; the median took "
            f"{statistics.median(durations):.2f} s"
        )


support.run_reproduction(check_promise, __doc__)

#!/usr/bin/python3
"""R1 (an undocumented limit): with a round trip of 100 ms, no reply is ever delivered.

The cluster file states that round trip in initial_rtt, and each gather has a reply of 100 bytes and a
timeout of 5 s. Every grant seems older than its lifetime of 90 ms. The control has a round trip of
60 ms.
"""

import support

GATHER_COUNT = 3


def check_promise(arguments):
    delay_ms = 30 if arguments.control else 50
    settings = (
        f'link_mbps = 100\ninitial_rtt = "{2 * delay_ms}ms"\n'
        f'[shaping]\nenabled = true\ndelay = "{delay_ms}ms"'
    )
    with support.Cluster(arguments.build_directory, 2, settings) as cluster:
        cluster.start_server(1)
        client = cluster.connect(0)
        statuses = [
            str(
                client.gather(support.SERVICE, [1], support.make_request(), timeout=5).wait().status
            )
            for _ in range(GATHER_COUNT)
        ]
        return "complete" not in statuses, f"at {2 * delay_ms} ms, the gathers are {statuses}"


support.run_reproduction(check_promise, __doc__)

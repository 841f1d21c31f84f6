#!/usr/bin/python3
"""B14: the unfinished requests of a dead lead get another lead's gathers demoted at an idle shard.

Host 0 starts 100 gathers with requests of 1 MB on links of 100 Mbps, and is killed. Host 2 then runs
one gather at a time, which needs 0.7 s of its timeout of 5 s. The control cancels the 100 gathers
before the kill.
"""

import time

import support

REQUEST = support.make_request(1_000_000)
GATHER_COUNT = 8


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 3, "link_mbps = 100") as cluster:
        cluster.start_server(1)
        first_client, second_client = cluster.connect(0), cluster.connect(2)
        gathers = [
            first_client.gather(support.SERVICE, [1], REQUEST, timeout=12) for _ in range(100)
        ]
        time.sleep(0.3)
        if arguments.control:
            for gather in gathers:
                gather.cancel()
        time.sleep(0.2)
        cluster.stop_daemon(0)
        time.sleep(4.5)
        demoted_count = 0
        for _ in range(GATHER_COUNT):
            gather = second_client.gather(
                support.SERVICE, [1] * 8, shard_requests=[REQUEST] * 8, timeout=5
            )
            demoted_count += "demoted" in [getattr(event, "status", "") for event in gather.watch()]
        return demoted_count > 0, f"{demoted_count} of {GATHER_COUNT} gathers were demoted"


support.run_reproduction(check_promise, __doc__)

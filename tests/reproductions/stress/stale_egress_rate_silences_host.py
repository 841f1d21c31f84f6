#!/usr/bin/python3
"""With a stale egress estimate, a lead's requests stop all of its host's replies, without end.

Host 0's link runs at 100 Mbps until its bulk coflow is demoted, and is then repaired; the job cancels
that coflow. For 20 s, host 0 leads 250 gathers a second with 100 requests of 1 KB (220 Mbps). Host 1
asks host 0 for 500 bytes during the last 10 s of that load, and for 10 s on the idle cluster.
The control has no slow link.
"""

import collections
import threading
import time

from demoted_bulk_freezes_egress_rate import (
    HOST_COUNT,
    SHARDS,
    get_egress_mbps,
    start_demoted_coflow,
)
from support import SERVICE, Cluster, get_outcome, make_request, run_gathers, run_reproduction

LOAD_RATE = 250
LOAD_DURATION = 20


def run_load(client):
    requests = [make_request(100, request_size=1000)] * len(SHARDS)
    outcomes = collections.Counter()
    running = collections.deque()
    start_time = time.monotonic()
    for index in range(LOAD_RATE * LOAD_DURATION):
        time.sleep(max(0, start_time + index / LOAD_RATE - time.monotonic()))
        running.append(client.gather(SERVICE, SHARDS, shard_requests=requests, timeout=0.3))
        while running and running[0].is_done():
            outcomes[get_outcome(running.popleft())] += 1
    print(f"the gathers that host 0 led: {dict(outcomes)}")


def check_promise(arguments):
    with Cluster(arguments.build_directory, HOST_COUNT) as cluster:
        cluster.start_daemons()
        cluster.start_server(range(HOST_COUNT))
        client, other_client = cluster.connect(0), cluster.connect(1)
        if not arguments.control:
            client.cancel(start_demoted_coflow(cluster, client))
        load_thread = threading.Thread(target=run_load, args=[client], daemon=True)
        load_thread.start()
        time.sleep(LOAD_DURATION / 2)
        total_outcomes = collections.Counter()
        for phase in ("during the load", "on the idle cluster"):
            outcomes = run_gathers(other_client, [0], make_request(500), 0.3, rate=5, duration=10)
            print(
                f"gathers to host 0 {phase}: {dict(outcomes)}; {get_egress_mbps(cluster):.1f} Mbps"
            )
            total_outcomes += outcomes
            load_thread.join()
        complete_count, count = total_outcomes["complete"], total_outcomes.total()
        return complete_count < 0.8 * count, f"host 0 answered {complete_count} of {count} gathers"


run_reproduction(check_promise, __doc__)

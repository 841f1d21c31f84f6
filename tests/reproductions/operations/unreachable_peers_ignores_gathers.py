#!/usr/bin/python3
"""O22: in a cluster that runs only gathers, `unreachable_peers` stays 0 during a partition.

Host 2 is cut off while host 0 keeps sending it gathers. CoflowPeersUnreachable needs the gauge
above 0 on some host in every sample, and `coflow status` prints it as "not answering". With
--replica, host 1 is a second replica. With --control, host 2 also holds a copy of a stored flow.
"""

import subprocess
import time

from support import FIRST_PORT, require_condition, run_scenario

HOSTS = range(4)
LEAD, REPLICA, ISOLATED_HOST = 0, 1, 2


def check_gauge(cluster, options):
    cluster.start_hosts(HOSTS)
    for host in (REPLICA, ISOLATED_HOST):
        cluster.get_client(host).serve("echo", lambda request: b"reply")
    client = cluster.get_client(LEAD)
    update = client.gather("echo", [REPLICA, ISOLATED_HOST], timeout=1).wait()
    require_condition(update.status == "complete", "the first gather is not complete")
    if options.control:
        cluster.store_coflow(1, LEAD, ISOLATED_HOST, LEAD)
    time.sleep(2)
    port = FIRST_PORT + ISOLATED_HOST
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        text=True,
        input=(
            "table inet partition { chain input { type filter hook input priority 0; "
            f"udp dport {port} drop; udp sport {port} drop; }}; }}\n"
        ),
    )
    shards = [[REPLICA, ISOLATED_HOST]] if options.replica else [ISOLATED_HOST]
    samples = []
    miss_count = 0
    start_time = time.monotonic()
    while time.monotonic() < start_time + 25:
        miss_count += client.gather("echo", shards, timeout=0.2).wait().status == "missed"
        if time.monotonic() > start_time + 8:
            samples.append(bool(cluster.get_nonzero_gauges(("unreachable_peers",))))
        time.sleep(0.05)
    print(cluster.run_command(LEAD, "status").stdout, f"{miss_count} gathers missed")
    if all(samples):
        return None
    return (
        f"unreachable_peers is 0 on every host in {samples.count(False)} of {len(samples)} samples"
    )


run_scenario(
    check_gauge,
    __doc__,
    add_options=lambda parser: parser.add_argument("--replica", action="store_true"),
)

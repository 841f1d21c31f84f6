#!/usr/bin/python3
"""G5, R5: replies for a lead that cannot hear its shard still fill that shard's quota (K962).

Datagrams from the shard to one lead are dropped during a gather of 26 replies of 8 MiB. The lead's
probes and retries keep the replies from counting as idle, and run evicted calls again. So the
shard refuses the replies for another lead. The control drops the datagrams of both directions.
"""

import subprocess
import time

import support

LEAD, SHARD, OTHER_LEAD = 0, 1, 2


def drop_datagrams(source, destination):
    source_ports = f"{{ {support.FIRST_PORT + source}, 32768-65535 }}"  # With its ephemeral ones.
    ports = f"udp sport {source_ports} udp dport {support.FIRST_PORT + destination}"
    chain = f"chain input {{ type filter hook input priority 0; {ports} drop; }}"
    subprocess.run(
        ["nft", "-f", "-"], input=f"table ip faults {{ {chain}; }}\n", text=True, check=True
    )


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 3, "link_mbps = 200") as cluster:
        cluster.start_server(SHARD)
        request = support.make_request(size=8 << 20)
        gather = cluster.connect(LEAD).gather(support.SERVICE, [SHARD] * 26, request, timeout=60)
        support.wait_until(
            lambda: cluster.get_metrics(SHARD)["node"]["cached_reply_bytes"] >= 176 << 20,
            10,
            "the replies",
        )
        drop_datagrams(SHARD, LEAD)
        if arguments.control:
            drop_datagrams(LEAD, SHARD)
        time.sleep(10)
        caller = cluster.connect(OTHER_LEAD)
        errors = []
        for _ in range(20):
            replies = caller.gather(support.SERVICE, [SHARD] * 2, request, timeout=5)
            errors += [reply.error for reply in replies if reply.error]
            time.sleep(0.5)
        gather.cancel()
        return bool(errors), f"10 s later, {len(errors)} of 40 calls failed {errors[:1]}"


support.run_reproduction(check_promise, __doc__)

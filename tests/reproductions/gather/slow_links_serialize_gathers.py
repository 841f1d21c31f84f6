#!/usr/bin/python3
"""B14: an idle 10 Gbps lead receives separate gathers from 100 Mbps shards about two at a time.

Each of 20 gathers gets 8 MB from a host of its own, which takes 0.7 s of that host's link and
7 ms of the lead's. Half or more miss a deadline of 4 s. The control gets the same replies
from the same hosts in one gather.
"""

import time

import support

SHARD_HOSTS = range(1, 21)
ROUND_COUNT = 3


class SlowShardCluster(support.Cluster):
    def write_cluster_file(self, hosts):
        super().write_cluster_file(hosts)
        with open(self.cluster_file) as cluster_file:
            text = cluster_file.read()
        for host in SHARD_HOSTS:
            text = text.replace(f"id = {host}\n", f"id = {host}\nlink_mbps = 100\n")
        with open(self.cluster_file, "w") as cluster_file:
            cluster_file.write(text)


def check_promise(arguments):
    with SlowShardCluster(arguments.build_directory, SHARD_HOSTS.stop) as cluster:
        for host in SHARD_HOSTS:
            cluster.start_server(host)
        caller, request = cluster.connect(0), support.make_request(size=8_000_000)
        shard_lists = [SHARD_HOSTS] if arguments.control else [[host] for host in SHARD_HOSTS]
        reply_counts = []
        for _ in range(ROUND_COUNT):
            gathers = [
                caller.gather(support.SERVICE, shards, request, timeout=4) for shards in shard_lists
            ]
            reply_counts.append(sum(gather.wait().reply_count for gather in gathers))
            time.sleep(1)
        is_broken = sum(reply_counts) < 0.8 * ROUND_COUNT * len(SHARD_HOSTS)
        return is_broken, f"replies on time in each round, of {len(SHARD_HOSTS)}: {reply_counts}"


support.run_reproduction(check_promise, __doc__)

#!/usr/bin/python3
"""Q4, B14: replies that dead hosts have announced keep a gather from receiving the live hosts'.

A gather of 80 replies of 2 MB from 16 hosts needs any 50. Six hosts are killed. Their flows keep
their share of the lead's reassembly quota, so the lead grants no further flow, and the gather misses
on an idle port. memory_quota_bytes = 16 MiB only scales the replies down, and link_mbps = 1000 makes
them long enough to time the kills. The control kills the same hosts before the gather starts.
"""

import time

import support

SHARD_HOSTS = list(range(1, 17))
DEAD_HOSTS = SHARD_HOSTS[:6]
SHARDS_PER_HOST = 5
SETTINGS = f"link_mbps = 1000\nmemory_quota_bytes = {16 << 20}"


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, len(SHARD_HOSTS) + 1, SETTINGS) as cluster:
        for host in SHARD_HOSTS:
            cluster.start_server(host, thread_count=SHARDS_PER_HOST)
        if arguments.control:
            for host in DEAD_HOSTS:
                cluster.stop_daemon(host)
        live_count = (len(SHARD_HOSTS) - len(DEAD_HOSTS)) * SHARDS_PER_HOST
        gather = cluster.connect(0).gather(
            support.SERVICE,
            SHARD_HOSTS * SHARDS_PER_HOST,
            support.make_request(size=2_000_000),
            timeout=15,
            min_reply_count=live_count,
        )
        if not arguments.control:
            time.sleep(0.15)
            for host in DEAD_HOSTS:
                cluster.stop_daemon(host)
        update = gather.wait()
        return update.reply_count < live_count, (
            f"the gather ended as {update.miss_reason} with {update.reply_count} replies; "
            f"{live_count} shards are on healthy hosts"
        )


support.run_reproduction(check_promise, __doc__)

#!/usr/bin/python3
"""Q4, B14: dead hosts with many announced replies keep a gather from receiving the live hosts'.

A gather of 384 replies of 500 KB from 16 hosts needs any 192. Eight hosts are killed, and the gather
misses on an idle port. memory_quota_bytes = 16 MiB only scales the replies down, and link_mbps = 1000
makes them long enough to time the kills. The control has the default quota.
"""

import time

import support

SHARD_HOSTS = list(range(1, 17))
DEAD_HOSTS = SHARD_HOSTS[8:]
SHARDS_PER_HOST = 24
ROUND_COUNT = 8
MIN_IDLE_TIME = 5


def run_round(arguments, kill_index):
    settings = f"link_mbps = 1000\nmemory_quota_bytes = {(256 if arguments.control else 16) << 20}"
    with support.Cluster(arguments.build_directory, len(SHARD_HOSTS) + 1, settings) as cluster:
        for host in SHARD_HOSTS:
            cluster.start_server(host)
        live_count = (len(SHARD_HOSTS) - len(DEAD_HOSTS)) * SHARDS_PER_HOST
        gather = cluster.connect(0).gather(
            support.SERVICE,
            sorted(SHARD_HOSTS * SHARDS_PER_HOST),
            support.make_request(size=500_000),
            timeout=10,
            min_reply_count=live_count,
        )
        reply_time = time.monotonic()
        for reply_index, _ in enumerate(gather):
            reply_time = time.monotonic()
            if reply_index == kill_index:
                for host in DEAD_HOSTS:
                    cluster.daemons[host].kill()
        idle_time = time.monotonic() - reply_time
        update = gather.wait()
        return update.reply_count < live_count and idle_time > MIN_IDLE_TIME, (
            f"the gather ended as {update.miss_reason} with {update.reply_count} replies, "
            f"{idle_time:.1f} s after the last; {live_count} shards are on healthy hosts"
        )


def check_promise(arguments):
    for round_index in range(ROUND_COUNT):
        is_broken, message = run_round(arguments, 10 + 20 * round_index)
        print(f"round {round_index + 1}: {message}")
        if is_broken:
            return True, f"in round {round_index + 1}, {message}"
    return False, f"no gather was starved in {ROUND_COUNT} rounds"


support.run_reproduction(check_promise, __doc__)

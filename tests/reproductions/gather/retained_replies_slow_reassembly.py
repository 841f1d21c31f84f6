#!/usr/bin/python3
"""B14: replies that a host has already delivered make its own gathers miss, at the default quota.

Host 0 first answers 25 gathers, one at a time. It retains the replies until their deadlines, and
they take three quarters of memory_quota_bytes. Reassembly never evicts them, and gets half of the
rest, so the idle host then receives only two of its eight 8 MB replies at a time. Each shard has a
100 Mbps link, so a gather that needs 1 s misses its 2 s deadline. Before bc6505b it completed.
The control leaves the earlier gathers out.
"""

import time

import support

SHARD_HOSTS = range(2, 10)
REPLY_BYTES = 8_000_000
GATHER_COUNT = 5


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
    with SlowShardCluster(arguments.build_directory, 10) as cluster:
        for host in (0, *SHARD_HOSTS):
            cluster.start_server(host)
        lead, caller = cluster.connect(0), cluster.connect(1)
        request = support.make_request(size=REPLY_BYTES)
        for _ in range(0 if arguments.control else 25):
            if caller.gather(support.SERVICE, [0], request, timeout=50).wait().status != "complete":
                raise support.SetupError("a gather from host 0 did not complete")
        outcomes = []
        for _ in range(GATHER_COUNT):
            start_time = time.monotonic()
            update = lead.gather(support.SERVICE, SHARD_HOSTS, request, timeout=2).wait()
            duration = round(time.monotonic() - start_time, 2)
            outcomes.append((str(update.status), update.reply_count, duration))
        miss_count = sum(status != "complete" for status, _, _ in outcomes)
        return miss_count > GATHER_COUNT // 2, f"status, reply count and seconds: {outcomes}"


support.run_reproduction(check_promise, __doc__)

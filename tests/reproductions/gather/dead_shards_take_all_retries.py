#!/usr/bin/python3
"""G5, G9: the shards of one dead host take all retries, so a healthy shard is never asked again.

Host 1 is dead and has the first 40 shards of a gather. The other two shards are on hosts 2 and 3, and
min_reply_count is 2. Datagrams to host 3 are lost for the first 0.3 s of a timeout of 3 s. Every
setting is the default. The control lists the dead host's shards last.
"""

import subprocess
import time

import support

DEAD_SHARD_COUNT = 40
ROUND_COUNT = 3
LOSS_RULES = f"""table ip loss {{
  chain input {{ type filter hook input priority 0; udp dport {support.FIRST_PORT + 3} drop; }}
}}"""


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 4) as cluster:
        for host in (2, 3):
            cluster.start_server(host)
        cluster.stop_daemon(1)
        client = cluster.connect(0)
        dead_shards = [1] * DEAD_SHARD_COUNT
        shards = [2, 3] + dead_shards if arguments.control else dead_shards + [2, 3]
        reasons = []
        for _ in range(ROUND_COUNT):
            subprocess.run(["nft", "-f", "-"], input=LOSS_RULES, text=True, check=True)
            gather = client.gather(
                support.SERVICE, shards, support.make_request(), timeout=3, min_reply_count=2
            )
            time.sleep(0.3)
            subprocess.run(["nft", "delete", "table", "ip", "loss"], check=True)
            reasons.append(str(gather.wait().miss_reason))
        return "deadline" in reasons, f"the gathers ended as {reasons}"


support.run_reproduction(check_promise, __doc__)

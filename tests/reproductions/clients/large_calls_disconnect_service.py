#!/usr/bin/python3
"""Q9, Q4: with no fault, the daemon disconnects a job whose calls fit memory_quota_bytes.

The quota is 4 GiB. One gather sends 1 MiB to 400 shards of a host whose service has 512 workers.
The shards fail, and an unrelated gather of the serving job ends as node_lost. The control has 200.
"""

import time

from support import run_reproduction


def run_scenario(cluster, is_control):
    shard_count = 200 if is_control else 400
    caller, server = cluster.connect_client(0), cluster.connect_client(1)
    server.serve("search", lambda request: b"reply", concurrency=512)
    caller.serve("slow", lambda request: time.sleep(2) or b"reply")
    unrelated_gather = server.gather("slow", [0], timeout=30)
    gather = caller.gather("search", [1] * shard_count, bytes(1 << 20), timeout=30)
    violations = []
    if (reply_count := gather.wait().reply_count) < shard_count:
        error = next((reply.error for reply in gather if reply.error), None)
        violations.append(f"{reply_count} of {shard_count} shards replied ({error})")
    if (update := unrelated_gather.wait()).status != "complete":
        violations.append(f"the serving job's own gather ended with {update.miss_reason}")
    return violations


run_reproduction(run_scenario, __doc__, settings=[f"memory_quota_bytes = {4 << 30}"])

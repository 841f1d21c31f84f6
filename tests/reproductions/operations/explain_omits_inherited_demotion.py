#!/usr/bin/env python3
"""K1875: `coflow explain` gives no reason for a demotion that a nested gather has inherited.

The root on host 0 calls an aggregator on host 1, and a shard that fails and so demotes the root.
The aggregator's gather to host 2 then misses. Its explanation must mention its parent.

With --control, no shard fails, so the nested gather misses without an inherited demotion.
"""

import json
import time

from support import require_condition, run_scenario

TIMEOUT_S = 2


def check_explanation(cluster, options):
    cluster.start_hosts([0, 1, 2])
    aggregator = cluster.get_client(1)

    def aggregate(request) -> bytes:
        if request.shard_id == 1:
            time.sleep(0.2)
            raise RuntimeError("the shard is damaged")
        aggregator.gather("leaf", request=b"", shard_ids=[0], timeout=1, parent=request).wait()
        return b"reply"

    cluster.get_client(2).serve("leaf", lambda _: time.sleep(1.5) or b"late", shard_ids=[0])
    aggregator.serve("search", aggregate, shard_ids=[0, 1], thread_count=2)
    shard_ids = [0] if options.control else [0, 1]
    root = cluster.get_client(0)
    root.gather("search", request=b"", shard_ids=shard_ids, timeout=TIMEOUT_S).wait()
    outcome = json.loads(cluster.run_command(1, "explain", "0", "--json").stdout.splitlines()[0])
    demotion_ms = outcome["demoted_after_ms"]
    is_inherited = demotion_ms is not None and demotion_ms < 600
    require_condition(is_inherited != options.control, f"the demotion came after {demotion_ms} ms")
    text = cluster.run_command(1, "explain", "0").stdout
    return f"no reason is given: {text}" if is_inherited and "parent" not in text else None


run_scenario(check_explanation, __doc__)

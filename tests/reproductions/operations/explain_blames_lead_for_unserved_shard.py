#!/usr/bin/env python3
"""K1877: `coflow explain` says that a shard which no host serves has failed on the lead.

Host 1 serves shard 0, and host 0 gathers shards 0 and 2. The list of misses must not name host 0.

With --control, host 1 also serves shard 2, and its handler fails.
"""

from support import require_condition, run_scenario


def handle_request(request) -> bytes:
    if request.shard_id == 2:
        raise RuntimeError("the shard is damaged")
    return b"reply"


def check_explanation(cluster, options):
    cluster.start_hosts([0, 1])
    shard_ids = [0, 2] if options.control else [0]
    cluster.get_client(1).serve("search", handle_request, shard_ids=shard_ids)
    result = cluster.run_command(
        0, "gather", "search", "--shard-ids", "0,2", "--request", "query", "--timeout", "2s"
    )
    require_condition(result.returncode != 0, "the gather completed")
    text = cluster.run_command(0, "explain").stdout
    require_condition("shard_failed" in text, f"no miss is listed: {text}")
    return f"the lead is blamed: {text}" if "h0, failed" in text else None


run_scenario(check_explanation, __doc__)

#!/usr/bin/python3
"""Promise G6: a repeated request does not run the handler again on the same host.

The documented test fabric duplicates datagrams and delays some by 300 ms, which is the timeout of
the gathers. No node restarts and no call is evicted. --control delays them by 100 ms.
"""


import asyncio
import collections

import check_history
import support

GATHER_COUNT = 600


async def run_scenario(cluster, options):
    await cluster.start_cluster(
        3,
        link_mbps=100,
        shaping={
            "enabled": True,
            "delay": "2ms",
            "jitter": "2ms",
            "duplication": 0.1,
            "reordering": 0.1,
            "reorder_delay": "100ms" if options.control else "300ms",
        },
    )
    gathers = []
    for index in range(GATHER_COUNT):
        plan = {
            "seed": f"g{index}",
            "shards": [[1], [2]],
            "replies": [[100, 0, None]] * 2,
            "options": {"timeout": 0.3},
        }
        gathers.append(cluster.start_call(0, "gather", plan=plan))
        await asyncio.sleep(0.03)
    await asyncio.wait(gathers, timeout=5)
    await asyncio.sleep(1)
    for host in (1, 2):
        support.require(
            (await cluster.get_metrics(host))["calls_evicted"] == 0, "a call was evicted"
        )
    cluster.history.flush()
    run_counts = collections.Counter(
        (event["host"], event["seed"], event["shard"])
        for event in check_history.load_events(cluster.output_directory)
        if event["event"] == "handler"
    )
    repeated_count = sum(count > 1 for count in run_counts.values())
    print(f"{repeated_count} of {len(run_counts)} requests ran more than once on one host")
    return [f"{repeated_count} handlers ran twice"] if repeated_count else []


support.run_scenario(run_scenario, support.create_parser(__doc__))

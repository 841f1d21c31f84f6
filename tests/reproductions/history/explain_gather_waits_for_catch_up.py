#!/usr/bin/python3
"""Promise O24: `explain` names the cause of the lead's last 4,096 failures.

Host 2 of three is down, and host 0 restarts, so it runs gathers but cannot catch up. A gather to
host 2 misses, and the operator runs `coflow explain` with its id, which `coflow explain` lists.
--control omits the restart.
"""


import asyncio
import signal

import support

GATHER_ID = 77


async def run_scenario(cluster, options):
    await cluster.start_cluster(3)
    await cluster.stop_node(2)
    if not options.control:
        await cluster.restart_node(0, signal.SIGTERM)
    await asyncio.sleep(3)
    plan = {
        "shards": [[2]],
        "replies": [[10, 0, None]],
        "options": {"timeout": 0.3, "coflow_id": GATHER_ID},
        "request_size": 0,
        "seed": "a",
    }
    await cluster.start_call(0, "gather", plan=plan)
    exit_status, output = await cluster.run_command("explain", host=0)
    support.require(exit_status == 0 and f"\n{GATHER_ID} " in output, f"no miss: {output}")

    exit_status, output = await cluster.run_command("explain", str(GATHER_ID), host=0)
    print(f"explain {GATHER_ID}: exit status {exit_status}: {output}")
    return [] if exit_status == 0 else [f"explain {GATHER_ID} exits with {exit_status}"]


support.run_scenario(run_scenario, support.create_parser(__doc__))

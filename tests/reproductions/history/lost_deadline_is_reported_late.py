#!/usr/bin/python3
"""Promises A9 and S14: StatusUpdate::deadline is never later than the true deadline.

Every host reboots while a coflow with a timeout of 2 s runs, and returns 10 s later. GetStatus then
gives the time of the lead's recovery as the deadline. --control restarts only the daemons.
"""

import asyncio
import time

import support

TIMEOUT = 2


async def run_scenario(cluster, options):
    await cluster.start_cluster(3)
    coflow = await cluster.create_coflow(0, 1, [[0, 2, 1]], timeout=TIMEOUT)
    latest_deadline = time.monotonic() + TIMEOUT
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    await asyncio.gather(*map(cluster.stop_node, cluster.hosts))
    await asyncio.sleep(10)
    for host in cluster.hosts:
        if not options.control:
            cluster.reset_clock(host, 10 + 10 * host)
        await cluster.start_node(host)
    support.require(await cluster.wait_for_repair(30) == {}, "the cluster is not healthy")
    violations = []
    for host in (0, 1):
        deadline = (await coflow.start_call(host, "get_status"))["result"]["deadline"]
        if deadline is not None and deadline > latest_deadline:
            violations.append(f"host {host} reports it {deadline - latest_deadline:.1f} s too late")
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))

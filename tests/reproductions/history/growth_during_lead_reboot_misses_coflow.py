#!/usr/bin/python3
"""Promises S13 and S14: a bulk coflow resumes if its lead or a witness has not rebooted.

Lead 3 of a coflow with a timeout of 1 h reboots. While it is down, hosts 4 to 6 are added, and its
deputy makes them its witnesses. No other host restarts, but the coflow misses at once, with the
reason deadline. K73 fixed this only for hosts that are added while the lead runs.
--control adds no host.
"""

import asyncio

import support


async def run_scenario(cluster, options):
    for host in range(7):  # Each machine has its own monotonic clock.
        cluster.reset_clock(host, 1000 * (host + 1))
    await cluster.start_cluster(4)
    coflow = await cluster.create_coflow(3, 1, [[0, 2, 1]], timeout=3600)
    support.require("error" not in await coflow.start_call(3, "open"), "open failed")
    await asyncio.sleep(3)
    await cluster.stop_node(3)
    cluster.reset_clock(3, 10)
    if not options.control:
        cluster.hosts += [4, 5, 6]
        cluster.write_cluster_file()
        for host in (0, 1, 2):
            exit_status, output = await cluster.run_command("reload", host=host)
            support.require(exit_status == 0, f"reload failed on host {host}: {output}")
        await asyncio.gather(*map(cluster.start_host, (4, 5, 6)))
    await asyncio.sleep(20)
    await cluster.start_node(3)
    await asyncio.sleep(3)
    end = await support.wait_for_call(coflow.start_send(1, 0, 2), 30)
    print(f"send: {support.describe_result(end)}")
    return ["the coflow did not resume, with 59 min left"] if "error" in end else []


support.run_scenario(run_scenario, support.create_parser(__doc__))

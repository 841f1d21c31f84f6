#!/usr/bin/python3
"""A drain ends, or fails with an error that names the hosts for which it waits.

Host 0 of eight fails together with hosts 1 and 2, two of its witnesses. Host 3, the third, is then
drained. --control keeps hosts 1 and 2 running.
"""

import argparse
import re

import support


async def run_scenario(cluster: support.Cluster, options: argparse.Namespace) -> list[str]:
    await cluster.start_cluster(8)
    for host in [0] if options.control else [0, 1, 2]:
        await cluster.stop_node(host)
    exit_status, output = await cluster.run_command("drain", "--timeout", "45s", host=3, timeout=60)
    if exit_status == 0 or re.search(r"hosts? ?[012]\b", output):
        return []
    return [f"drain: exit status {exit_status}: {output.strip()}"]


support.run_scenario(run_scenario, support.create_parser(__doc__))

#!/usr/bin/python3
"""Promise B6, docs/cli.md: `send` and `recv` tell the user that a finish_late coflow has missed.

One receiver is down across the deadline. The update with the miss now has unreachable_host, so
`coflow send` prints "is at risk" again instead of "missed its deadline". It then exits with 0 and
has never mentioned the miss. 43173b6 passes. --control leaves that receiver running.
"""

import asyncio

import support

LEAD, SENDER, RECEIVER, STOPPED_RECEIVER = 0, 1, 4, 5


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    flows = [[0, RECEIVER, SENDER], [1, STOPPED_RECEIVER, SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=6, finish_late=True)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    source_path = cluster.directory / "source"
    source_path.write_bytes(bytes(1000))
    if not options.control:
        await cluster.stop_node(STOPPED_RECEIVER)
    arguments = ["send", coflow.spec, "0", source_path, "--to", f"host{RECEIVER}"]
    send = asyncio.create_task(cluster.run_command(*arguments, host=SENDER))
    await asyncio.sleep(8)
    last_send = coflow.start_send(SENDER, 1, STOPPED_RECEIVER)
    if not options.control:
        await cluster.start_node(STOPPED_RECEIVER)
    exit_status, output = await send
    print(output)
    support.require(exit_status == 0 and "error" not in await last_send, "a send failed")
    return [] if "missed" in output else ["send never reported that the coflow missed its deadline"]


support.run_scenario(run_scenario, support.create_parser(__doc__))

#!/usr/bin/python3
"""Promises O1 and O4: after a lost host is declared removed, the other hosts can drain.

Host 1 has sent one of two flows of a finish_late coflow to its lead, which is then lost and listed
in removed_host_ids. The Send fails, and host 1 drains. --control omits finish_late.
"""

import asyncio

import support

LEAD, SENDER = 0, 1


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    flows = [[0, LEAD, SENDER], [1, LEAD, 2]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=3, finish_late=not options.control)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "Open failed")
    send = coflow.start_send(SENDER, 0, LEAD)
    await asyncio.sleep(1)

    await cluster.stop_node(LEAD)
    cluster.hosts.remove(LEAD)
    cluster.settings["removed_host_ids"] = [LEAD]
    cluster.write_cluster_file()
    for host in cluster.hosts:
        support.require((await cluster.run_command("reload", host=host))[0] == 0, "reload failed")
    print("Send:", support.describe_result(await support.wait_for_call(send, 30)))
    print("Cancel:", support.describe_result(await coflow.start_call(SENDER, "cancel")))
    exit_status, output = await cluster.run_command(
        "drain", "--timeout", "60s", host=SENDER, timeout=70
    )
    print(output.strip())
    return [f"the drain exits with {exit_status} after 60 s"] if exit_status else []


support.run_scenario(run_scenario, support.create_parser(__doc__))

#!/usr/bin/python3
"""Promises O4 and O5: after a lost host is declared removed, the repair gauges return to 0.

Of two hosts, the receiver of an unreleased flow is lost for good, and the operator declares it removed.
The last host then gets allow_single_copy and `coflow recover`. With --control, the cluster has three hosts.
"""

import support

SENDER, RECEIVER = 0, 1


async def run_scenario(cluster, options):
    await cluster.start_cluster(3 if options.control else 2)
    coflow = await cluster.create_coflow(SENDER, 1, [[0, RECEIVER, SENDER]], timeout=3)
    support.require("error" not in await coflow.start_call(SENDER, "open"), "open failed")
    support.require("error" not in await coflow.start_send(SENDER, 0, RECEIVER), "send failed")
    await cluster.stop_node(RECEIVER)
    cluster.hosts.remove(RECEIVER)
    cluster.settings["removed_host_ids"] = [RECEIVER]
    cluster.write_cluster_file()
    for host in cluster.hosts:
        support.require((await cluster.run_command("reload", host=host))[0] == 0, "reload failed")
    if not options.control:
        await cluster.allow_single_copy(SENDER)
        await cluster.recover_hosts()
    nonzero = await cluster.wait_for_repair(60)
    return [f"60 s after the declaration, the gauges are {nonzero}"] if nonzero else []


support.run_scenario(run_scenario, support.create_parser(__doc__))

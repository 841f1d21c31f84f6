#!/usr/bin/python3
"""A host can lose its disk without an operator's help.

Three hosts store a flow. The cluster file then gets two entries for jobs with embedded nodes, which
do not run. The receiver restarts with an empty disk. All its witnesses respond, so it must deliver
the flow, as it does on 0.6.0. --control adds no entry.
"""

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(3)
    coflow = await cluster.create_coflow(0, 1, [[0, 0, 1]], timeout=5)
    await coflow.start_call(0, "open")
    send = await coflow.start_send(1, 0, 0)
    support.require("error" not in send, "send failed")
    cluster.hosts += [] if options.control else [3, 4]
    cluster.write_cluster_file()
    cluster.hosts = [0, 1, 2]
    for host in cluster.hosts:
        support.require((await cluster.run_command("reload", host=host))[0] == 0, "reload failed")
    await cluster.stop_node(0)
    cluster.replace_disk(0)
    await cluster.start_node(0)
    await cluster.wait_for_repair(30)
    read = await support.wait_for_call(coflow.start_call(0, "read"), 30)
    is_delivered = "error" not in read and read["result"]["flows"] == [[0, send["digest"]]]
    return [] if is_delivered else [f"Read: {support.describe_result(read)}"]


support.run_scenario(run_scenario, support.create_parser(__doc__))

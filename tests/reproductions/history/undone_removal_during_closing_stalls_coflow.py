#!/usr/bin/python3
"""S17: a receiver never resumes a coflow if the removal of its lead is undone while it closes it.

Host 0 expects 500,000 flows of a bulk coflow. The lead is partitioned, and host 0 lists it in
removed_host_ids. After twice outcome_timeout, host 0 closes the coflow in slices, and it reloads the
original cluster file during those. After the heal, host 0 must accept flows again. --control undoes
the removal 2 s later.
"""

import asyncio
import signal

import support

RECEIVER, SENDER, LEAD = range(3)
HOST_COUNT = 5
FLOW_COUNT = 500_000
REMOVAL_S = 4.03


async def check_resumption(cluster, options):
    await cluster.start_cluster(HOST_COUNT)
    flows = [[flow_id, RECEIVER, SENDER] for flow_id in range(FLOW_COUNT)]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=600)
    result = await coflow.start_call(LEAD, "open")
    support.require("error" not in result, f"Open: {support.describe_result(result)}")
    coflow.start_send(SENDER, 0, RECEIVER)
    await asyncio.sleep(5)

    cluster.set_link_faults("dropped", cluster.list_links(LEAD))
    cluster.write_cluster_file(omitted_hosts=[LEAD], removed_host_ids=[LEAD])
    cluster.signal_node(RECEIVER, signal.SIGHUP)
    await asyncio.sleep(REMOVAL_S + (2 if options.control else 0))
    cluster.write_cluster_file()
    cluster.signal_node(RECEIVER, signal.SIGHUP)
    await asyncio.sleep(1)
    cluster.set_link_faults("dropped", [])
    support.require(await cluster.wait_for_repair(40) == {}, "the cluster is not repaired")
    await asyncio.sleep(15)

    send = await support.wait_for_call(coflow.start_send(SENDER, 1, RECEIVER), 4)
    status = await support.wait_for_call(coflow.start_call(LEAD, "get_status"), 10)
    support.require("error" not in status, f"GetStatus: {support.describe_result(status)}")
    print(f"status: {status['result']['status']}; Send: {support.describe_result(send)}")
    if send.get("error") == "StillRunning":
        return []
    return [f"15 s after the heal, Send gives {support.describe_result(send)}"]


support.run_scenario(check_resumption, support.create_parser(__doc__))

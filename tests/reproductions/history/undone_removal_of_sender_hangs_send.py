#!/usr/bin/python3
"""S17, B9: Send never returns if its sender is in removed_host_ids when the bulk coflow ends.

Host 1 has sent its flow to host 0. It is then partitioned, and the other hosts list it in
removed_host_ids. The last flow arrives, and the coflow completes. After the heal and a reload of the
original cluster file, the Send of host 1 must return. --cancel ends the coflow with Cancel instead.
--outage adds an earlier partition of host 1, after which a long --removal has the same result.
--control has the partition, but no removal.
"""

import asyncio

import support

RECEIVER, SENDER, LEAD, LAST_SENDER = range(4)
HOST_COUNT = 6


async def reload_hosts(cluster):
    for host in [host for host in cluster.hosts if host != SENDER]:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def check_send(cluster, options):
    await cluster.start_cluster(HOST_COUNT)
    flows = [[0, RECEIVER, SENDER], [1, RECEIVER, LAST_SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=options.timeout)
    await coflow.start_call(LEAD, "open")
    send = coflow.start_send(SENDER, 0, RECEIVER)
    await asyncio.sleep(2)
    if options.outage:
        cluster.set_link_faults("dropped", cluster.list_links(SENDER))
        await asyncio.sleep(options.outage)
        cluster.set_link_faults("dropped", [])
        await asyncio.sleep(4)

    cluster.set_link_faults("dropped", cluster.list_links(SENDER))
    if not options.control:
        cluster.write_cluster_file(omitted_hosts=[SENDER], removed_host_ids=[SENDER])
    await reload_hosts(cluster)
    if options.cancel:
        last_call = coflow.start_call(LEAD, "cancel")
    else:
        last_call = coflow.start_send(LAST_SENDER, 1, RECEIVER)
    last_result = await support.wait_for_call(last_call, 30)
    support.require("error" not in last_result, support.describe_result(last_result))
    await asyncio.sleep(options.removal)
    cluster.write_cluster_file()
    await reload_hosts(cluster)
    cluster.set_link_faults("dropped", [])
    support.require(await cluster.wait_for_repair(40) == {}, "the cluster is not repaired")

    result = await support.wait_for_call(send, options.wait)
    print(f"Send of flow 0: {support.describe_result(result)}")
    if result.get("error") != "StillRunning":
        return []
    return [f"the coflow has ended, but Send has no result {options.wait} s after the heal"]


parser = support.create_parser(__doc__)
parser.add_argument("--cancel", action="store_true", help="end the coflow with Cancel")
parser.add_argument("--timeout", type=int, default=600, help="of the coflow, in seconds")
parser.add_argument("--outage", type=float, default=0, help="in seconds")
parser.add_argument("--removal", type=float, default=1, help="after the end, in seconds")
parser.add_argument("--wait", type=int, default=30, help="for the Send, in seconds")
support.run_scenario(check_send, parser)

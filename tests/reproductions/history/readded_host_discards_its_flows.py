#!/usr/bin/python3
"""Promises B4, S3 and O8: unreleased flows survive the loss of one disk and a partition.

Host 3 of 4 receives a flow from host 1, and then loses its disk. The operator removes it from the
cluster file, adds hosts 4 to 7, and then adds the repaired host 3 again. It starts while it is cut off
from hosts 0 to 2 for 4 s. --control leaves host 3 in the cluster file.
"""


import asyncio

import support

OLD_HOSTS, NEW_HOSTS, RECEIVER = [0, 1, 2], [4, 5, 6, 7], 3


async def reload_cluster_file(cluster, listed_hosts, running_hosts):
    cluster.hosts = sorted(listed_hosts)
    cluster.write_cluster_file()
    for host in running_hosts:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload failed on host {host}: {output}")


async def run_scenario(cluster, options):
    await cluster.start_cluster(4)
    coflow = await cluster.create_coflow(0, 1, [[0, RECEIVER, 1]], timeout=5)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    send = await coflow.start_send(1, 0, RECEIVER)
    support.require("error" not in send, "send failed")
    await asyncio.sleep(3)
    await cluster.stop_node(RECEIVER)
    cluster.replace_disk(RECEIVER)
    other_hosts = OLD_HOSTS + NEW_HOSTS
    await reload_cluster_file(
        cluster, other_hosts + ([RECEIVER] if options.control else []), OLD_HOSTS
    )
    await asyncio.gather(*map(cluster.start_host, NEW_HOSTS))
    await asyncio.sleep(options.delay)
    await reload_cluster_file(cluster, other_hosts + [RECEIVER], other_hosts)

    if not options.no_partition:
        cluster.set_link_faults(
            "dropped", [link for link in cluster.list_links(RECEIVER) if min(link) in OLD_HOSTS]
        )
    await cluster.start_node(RECEIVER)
    await asyncio.sleep(4)
    cluster.set_link_faults("dropped", [])
    await asyncio.sleep(5)
    print("nonzero gauges:", await cluster.wait_for_repair(10))
    print(
        "held_copies:", [(await cluster.get_metrics(host))["held_copies"] for host in cluster.hosts]
    )
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    print("read:", support.describe_result(read))
    if "error" in read or read["result"]["flows"] != [[0, send["digest"]]]:
        return ["the acknowledged flow is lost after the loss of one disk"]
    return []


parser = support.create_parser(__doc__)
parser.add_argument("--no-partition", action="store_true", help="a second control")
parser.add_argument("--delay", type=float, default=3, help="seconds before host 3 is added again")
support.run_scenario(run_scenario, parser)

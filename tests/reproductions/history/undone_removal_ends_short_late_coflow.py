#!/usr/bin/python3
"""S20, S29: a short finish_late coflow fails if its receiver is down when a removal is undone.

Host 0 has one of its two flows of a finish_late coflow with a timeout of 0.5 s. The other hosts
list the partitioned lead in removed_host_ids. Host 0 stops, and starts after the undo and the heal.
The job repeats each Send, and the coflow must finish late. --control declares no removal.
"""

import asyncio

import support

RECEIVER, SENDER, LEAD, LAST_SENDER = range(4)
HOST_COUNT = 6
REMOVAL_S = 6


async def reload_hosts(cluster, hosts):
    for host in hosts:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def check_completion(cluster, options):
    await cluster.start_cluster(HOST_COUNT)
    flows = [[0, RECEIVER, SENDER], [1, RECEIVER, LAST_SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=options.timeout, finish_late=True)
    await coflow.start_call(LEAD, "open")
    coflow.start_send(SENDER, 0, RECEIVER)
    await asyncio.sleep(2)

    hosts = [host for host in cluster.hosts if host != LEAD]
    cluster.set_link_faults("dropped", cluster.list_links(LEAD))
    if not options.control:
        cluster.write_cluster_file(omitted_hosts=[LEAD], removed_host_ids=[LEAD])
    await reload_hosts(cluster, hosts)
    await asyncio.sleep(REMOVAL_S)
    await cluster.stop_node(RECEIVER)
    cluster.write_cluster_file()
    await reload_hosts(cluster, [host for host in hosts if host != RECEIVER])
    cluster.set_link_faults("dropped", [])
    await cluster.start_node(RECEIVER)
    support.require(await cluster.wait_for_repair(40) == {}, "the cluster is not repaired")

    for _ in range(4):
        sends = [coflow.start_send(sender, flow_id, RECEIVER) for flow_id, _, sender in flows]
        results = await asyncio.gather(*(support.wait_for_call(send, 10) for send in sends))
        print("Sends:", [result.get("error", "success") for result in results])
        if not any("error" in result for result in results):
            return []
        await asyncio.sleep(5)
    return [f"Send gives {support.describe_result(results[0])}"]


parser = support.create_parser(__doc__)
parser.add_argument("--timeout", type=float, default=0.5, help="of the coflow, in seconds")
support.run_scenario(check_completion, parser)

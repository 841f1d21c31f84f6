#!/usr/bin/python3
"""S17, B9: Send never returns after a removal beyond copy_retention that causes no election.

Host 1 has sent its flow to host 0. After a short outage it is partitioned again from the lead and
the receiver. Only those two reload a cluster file that lists it in removed_host_ids, so no deputy
replaces it. The coflow completes meanwhile. After the undo and the heal, its Send must return.

--all-hosts partitions it from all hosts and reloads them all, so it is elected again. --control has
the partition, but no removal.
"""

import asyncio

import support

RECEIVER, SENDER, LEAD, LAST_SENDER = range(4)
HOST_COUNT = 6
COPY_RETENTION_S = 8


async def reload_hosts(cluster, hosts):
    for host in hosts:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def check_send(cluster, options):
    await cluster.start_cluster(HOST_COUNT, copy_retention=f"{COPY_RETENTION_S}s")
    flows = [[0, RECEIVER, SENDER], [1, RECEIVER, LAST_SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=600)
    await coflow.start_call(LEAD, "open")
    send = coflow.start_send(SENDER, 0, RECEIVER)
    await asyncio.sleep(2)
    hosts = sorted(set(cluster.hosts) - {SENDER}) if options.all_hosts else [RECEIVER, LEAD]
    links = [link for link in cluster.list_links(SENDER) if set(link) & set(hosts)]
    cluster.set_link_faults("dropped", links)
    await asyncio.sleep(options.outage)
    cluster.set_link_faults("dropped", [])
    await asyncio.sleep(4)

    cluster.set_link_faults("dropped", links)
    if not options.control:
        cluster.write_cluster_file(omitted_hosts=[SENDER], removed_host_ids=[SENDER])
    await reload_hosts(cluster, hosts)
    last_result = await support.wait_for_call(coflow.start_send(LAST_SENDER, 1, RECEIVER), 30)
    support.require("error" not in last_result, support.describe_result(last_result))
    await asyncio.sleep(COPY_RETENTION_S + 8)
    cluster.write_cluster_file()
    await reload_hosts(cluster, hosts)
    cluster.set_link_faults("dropped", [])

    result = await support.wait_for_call(send, 30)
    print(f"Send of flow 0: {support.describe_result(result)}")
    if result.get("error") != "StillRunning":
        return []
    return ["the coflow is complete, but Send has no result 30 s after the heal"]


parser = support.create_parser(__doc__)
parser.add_argument("--all-hosts", action="store_true", help="reload every other host")
parser.add_argument("--outage", type=float, default=12, help="before the removal, in seconds")
support.run_scenario(check_send, parser)
